# Declaring one block lost wrote off all before it

**Found by** a reading of the journal and the documents for what was still open (K24).

**How it showed.** After `--declare-lost`, no newcomer copied the sound entries before the hole, so they went with the next replacements. The archive no longer owed any of them either.
A reader at the first of two holes was told to go on after the second.

**Cause.** Acceptors hold every block from `KeepFrom` up, so the recovery trimmed the log past the hole. A trim with no archive means that the entries are discarded.

**Options.**

| Option | Result |
|---|---|
| Leave `KeepFrom`, and let nodes hold a log with holes | Every claim of what a node holds, the fetching of bodies and the cutting of segments assume one unbroken run. Not built |
| A new signed format | It would wait for a switch of the protocol, which a log that is down cannot make |
| **Record only the holes, as `lost=` does** | Protocol 7 has the field, and nodes already copy what is below `KeepFrom` if the log has an archive |

**Fix.** The recovery records each hole as a declared gap, and raises `KeepFrom`. With an archive, the sound blocks that it passes are recorded as damaged, so the nodes upload them before any drops them.
With none, the acceptors owe them: none drops them, each copies them, and no leaver is released nor the cluster healthy until then. A later recovery refuses if they are missing.

**Cost.** A node of `0a5b7b2` refuses such a recovery, and cannot follow its era.

**Tests.** `TestEntriesBeforeADeclaredLossOutliveTheNodeThatHadThem`, `TestEntriesBeforeADeclaredLossAreArchived`, `TestALaterRecoveryNeedsTheBlocksBeforeADeclaredLoss`.

## A read from below the hole waited for ever

An independent check of this fix found that (I01). A page that reached into the hole failed, and was shortened only if its first block was in a gap, as all had been before.
A page is now cut before any block that is written off. The first two tests above read from below the hole.

## What is left

Two more finds of that check have pages of their own: [I02](bug-restore-stopped-at-a-declared-loss.md) and [I05](bug-lost-blocks-outline-not-copied.md).

Protocol version 6 can record no gap, so there the log is still trimmed. If a lost block's header is gone too, [nodes cannot link what is below it](../archive/bug-lost-segment-hid-earlier-entries.md#what-is-left).
In both cases the command names all the blocks that it writes off.

## Blocks under one certificate

The recovery also wrote off the blocks between a hole and the last certificate before it. A disk that was filled from peers has few certificates, and an independent check once saw ten such blocks.
On real processes, a sound entry between two such holes could still be read after the recovery, and was gone after the next replacement.

**Fix, where no node has an archive.** Only the missing blocks are written off. Nodes copy the rest by their hashes, and serve them under the later certificate.

**Tried with an archive.** A segment must end on a certified block, so the sound blocks were never uploaded, and the log stayed unhealthy and asked for `lost=`. A log that gains an archive after such a recovery meets that too.
So with an archive they were still written off, until [segments had tails](#a-segment-with-a-tail).
They are written off too if the missing block's outline is lost, since nothing can then be served up to a certificate.

**Tests.** `TestWithNoArchiveOnlyTheMissingBlocksAreDeclaredLost` and `TestEntriesBetweenTwoDeclaredLossesOfACopiedHistoryAreKept`.

## An archive that is added later

That fix has a cost, which an independent check of the fixes to recovery (H72) found on real processes. A log with no archive declared one block lost, from a survivor that had filled its disk from peers.
It was then given an archive, and was still unhealthy after 180 s. Every acceptor served the entries before the hole, but none uploaded them. The status called their blocks lost, and offered `lost=1-22@1`, which would write them off.

**The cause.** An upload needs a span that ends on a certificate, and the copied span runs on into the lost block. Nodes mend a gap from its top, so in the test the certified blocks further down are not uploaded either.

**Partly fixed.** A node no longer calls blocks lost that are whole on its own disk and run up to a declared loss, and it offers no `lost=` for them. Only the words changed: the gap still stops drops and releases.
`TestANodeCallsNoBlockLostThatItHoldsBeforeADeclaredLoss` and `TestANodeStillReportsWhatItLacksBeforeADeclaredLoss` show that.
In one run on real processes, the survivor never called them lost. A newcomer did, with a `lost=`, for 0.7 s, until it had copied them.

**What is left.** A node that lacks the blocks still calls them lost. They are still not uploaded, so the log stays unhealthy, and in that run the leaver was not released. No upload was tried: blocks with no certificate need a new format.
The status of that run also said that only the archive could be counted on for their positions.
A test showed a node that lacks them, on the archivers alone, with a stand-in for the recovered history.
`TestALaterArchiveGetsTheCertifiedBlocksBeforeADeclaredLoss` is its control: there the block before the hole has a certificate.

**Since then** a gap is also filled from its bottom, so every certified block before the hole is uploaded: `TestTheCertifiedBlocksBeforeADeclaredLossAreTakenFromPeers`.
That left only the blocks between the last certificate and the hole.

## A segment with a tail

Both bugs had one cause: a segment had to end on a certificate, and to hold every body up to it.

| Option | Result |
|---|---|
| A segment may hold a block with no bodies, if the log has written that block off | Not built. Its name would claim blocks that it lacks, so every listing, check and drop would have to ask the log, and a reader with no cluster could not. One that forgot would count a liar's empty segment as a copy |
| The recovery key certifies the block before each hole | Not built. Clients parse certificates, and those may not change |
| **The name claims only the whole blocks, and the outlines run on to the certificate** | Chosen. No byte of the three objects is coded differently. All that goes by names is right as it was |

A node that fills a store takes the bodies up to the first block that is written off, and the outlines from there on. Sound blocks between two holes get a segment of their own, under the same certificate.
A reader links the last block of the tail, and not the last that the name claims: a liar could otherwise add the tail of an abandoned branch to sound blocks, and so hide the true segment. A checker of new uploads refuses any tail.
The recovery no longer asks whether the log has an archive.

**Cost.** A program of `55d34d04` takes such a segment for a false one. Its nodes keep the blocks, and its audit fails at the object.

**Tests.** `TestWithAnArchiveOnlyTheMissingBlocksAreDeclaredLost`, `TestBlocksAreReadUnderACertificateBeyondALoss`, `TestATailPassesForNoCopyOfItsBlocks`, `TestBlocksWhoseCertificateLiesBeyondADeclaredLossAreStoredAndCopied`,
and on real processes `TestAnArchiveThatIsAddedAfterADeclaredLossIsGivenEverySoundEntry`.

## A lost outline

If the missing block's outline was lost too, the blocks back to the last certificate were still written off. On real processes it was worse: the recovery named only the two rotten blocks, and a read of the block before each was unavailable for good.
Their headers had survived, so the blocks could be proved. But a page was outlines up to a certificate.

| Option | Result |
|---|---|
| Blocks with only a proposal, among the others of a span | Tried, and the entries were read. But the digests and the sets of patients would take such a block for an empty one, and so miss the sound blocks after it |
| To split those off whenever a span is decoded | Not built. Every reader of spans would then accept one with outlines left out |
| **`Span.Beyond`, which is never encoded** | Chosen. Whoever goes through the blocks never meets a bare one, and a commit has them. Only a peer's answer, a segment's tail and a client's page join and split them, and each checks what it takes |

A reader of whole spans is sent a selection there, which every release takes. A filtered or scoped Go client of an earlier release finds those blocks unavailable.
If the header is lost too, nothing shows that the blocks before it were committed, and the recovery writes them off and names them.

**Tests.** `TestALostOutlineTakesNoOtherBlockWithIt`, `TestBlocksAreReadUnderBareHeaders`, `TestANodeCannotHideAnEntryBehindABareHeader`, and the test on real processes above.
