# "Gone" sent a reader past entries that were left

Found by a review of the known issues (K41).

**How it showed.** The error named only the end of the declared range. A reader that went on from there skipped ten entries that the same node served.

**Cause.** That position [follows from the declaration alone](../../design/gone-only-by-declaration.md), so that it does not depend on who answers.

**A failed attempt.** The node named the start of the whole blocks on its own disk in its place. Two nodes then named different starts, 18 and 28, and once the first had stopped, the second called entries after 18 gone.
Promise 50 forbids naming a start that cannot be read. The node that held nothing still sent its reader past its peer's entries.
One position cannot be both below all that is left and sure to be readable.

**Fix.** The error has two. `first_position` is as before. `left_position` is the first later block of the range that can be read now, and Go, Python, the FHIR bridge, consumers and `kestrel orphans` go on from that.

| Way to find it | Result |
|---|---|
| The first block that one node has whole | Not built. Each pack is on five acceptors of seven, so a block may be whole only on several together |
| The first block of which any node has a pack | Not built. Where two nodes keep more than the rest, a reader would fail once for each block of the difference |
| **Each node lists the packs that it lacks, for 1,024 blocks at a time** | Chosen. The asker takes the first block that no list lacks a pack of, or the first object of bodies in a store, and reads it before it names it |

Only a reader's call makes the search, and not the node's own reads of old blocks. Two hospitals' refusals agree on the lower position, so one liar can cost time and no entry.

**Limits.** A peer has a second to answer. An entry on a silent node cannot be read, and is passed over, as the threat model has always allowed.
The unit is a block: one that has lost a pack is gone as a whole, though a read that asks only for its other packs gets them. A search ends after 64 steps through blocks that nothing links.

**Tests.** `TestGoneNamesTheFirstEntryThatIsLeftOnThisDisk` and the others of its file, `TestARefusalNamesTheFirstEntryThatIsLeft`, `TestOneHospitalCannotSendAReaderPastWhatAnotherFindsLeft`.
The fake logs of the consumers and of the FHIR bridge now name a range that ends beyond what they have lost.
