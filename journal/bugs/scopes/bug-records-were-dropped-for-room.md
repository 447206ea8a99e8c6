# Records of access were dropped for room, or never left a revoked node

## The problem

Three known bugs had one cause: a bound on bytes, or on a key's trust, was kept by giving up evidence.

- A log that discards dropped routine records beyond `max_bytes`, whatever entries were left. So a key could push out its own lookup.
- The plain record was a second system, with its own buffer, drafts and shares. It alone had denials. It lost a second at a power cut, and its oldest lines for good.
  On a pipe its sync failed, so it wrote every line again each second.
- What a cut-off node gave was never listed if the node was then revoked.

Reading the code showed two more. A replica dropped its own records at `max_bytes` even if no acceptor had them. And beyond 64 MiB in memory, a node whose disk failed answered on and counted the records as lost.
[Earlier attempts](bug-what-stays-open.md#what-was-tried) kept everything, which filled the disk, or refused at the bound, which stopped every reader for good.

## What was done

**When a record may go.** It is in enough stores, or it is older than every entry that the log still owes, or the node is no acceptor and two acceptors have it.
Age goes by the signer's clock, with ten minutes' slack. A height in each batch would need no clock, but old batches have none, and a gateway knows none.

**An allowance, and not a bound.** A total cannot tell a pharmacy from a flood: 10,000 lookups a second, each with its own user, make 1.9 MB a second, and so 1 GiB in ten minutes.
So each key has a rate, 4 MiB a second, and each hospital twice that. That alone guards no disk. The rate falls to 16 KiB once the disk is full, or is short with no cache left while the records are beyond `max_bytes`.
An exhausted disk takes one more MiB. An acceptor holds other nodes' batches to the same lower rate, so they wait where they were made. That needed no message, and no acceptor can slow another node's readers by its word.

**The plain record is an export.** Three forms were weighed, and the last was built.

| Form | Against it |
|---|---|
| a cursor over the node's batches | A batch has a key's hash, and no call or address. Log systems that read `key` would break |
| the key, call and address in the batch | Only from protocol 9, and a lookup would cost every acceptor about 100 bytes in place of 16 |
| **each line is synced with its event's note, and leaves once that is signed** | A line comes up to 5 s later at a busy node, or a minute for a read or a write that goes on |

The file is still rotated: at about 200 bytes a line, a pharmacy fills 1 GiB in ten minutes, and may not be refused for that. What is rotated away is still signed, and `kestrel access export` prints it, with a hash for the key and no address.

**Denials stay in version 1**, as receipts of no position and no key. Version 2 would have left them unsigned until the switch, and would have made a second path.
A revoked key's denials are charged to that key alone, or a thief could make its whole hospital busy.

**Late batches** are carried in the importing acceptor's own chain, in version 2. So they are passed on, archived and taken over with no new code.
Put in their own node's chain, they would close it, and a thief's refusal could mark a true lookup as refused.

## What is left

A disk that is destroyed while its node is cut off leaves only the `missing` line. A node that hears nothing cannot tell an outage from its revocation, and a plain read needs no quorum.
[A slow clock](bug-slow-clock-dropped-records.md) once had records dropped early.

**Tests.** `TestARecordIsDroppedOnlyAfterTheEntriesThatItTellsOf`, `TestANodeDropsNoRecordThatTheKeepersLack`, `TestAnExhaustedDiskTakesNoMoreRecordsAndNoneIsLost`, `TestAPharmacyAndEveryReaderAtThePeakAreNeverBusy`,
`TestAPowerCutLosesNoLineOfTheExport`, `TestAKeyCannotPushItsOwnLookupOutOfTheRecords`, `TestAPipeIsGivenEachLineOnce`, `TestWhatARevokedNodeGaveWhileItWasCutOffCanBeImported`.
