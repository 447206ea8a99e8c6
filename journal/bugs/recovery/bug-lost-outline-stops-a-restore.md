# A restore could not go past a lost outline, and dropped the entries after it

**How it showed.** In a test, the archive lost one object under `outlines/`, above its last checkpoint. A restore with no disk gave up the sound blocks after it, and no tool would read them afterwards.
The same followed with no fault at all, if outlines expired in a log that made under 1,024 blocks in all that time.

**Cause.** A restore replays outlines from a checkpoint, and the archive had one copy of each, which might expire.

**First fix.** A node stored such a segment again from its own outlines and the archive's bodies. That helped only while a node was left.
An independent check found that false evidence could stop it (`TestFalseEvidenceDoesNotKeepLostOutlinesFromBeingMadeAgain`).

**Second fix**, which replaces that.

1. A segment's bodies end with a second copy of its outlines, and the checker refuses a segment without it. So a restore goes past any one lost object: it works out the evidence,
   takes the other copy of the outlines, or declares the bodies lost. Nodes mend lost outlines from that copy.
2. With `expire=`, the acceptors copy the outlines from the last checkpoint up into `replay/`, which does not expire, once they are a twentieth of that time old.
   They archive a newer snapshot at the same age. If every node is lost sooner, then by the time that an outline without a copy expires, every later block is within a tenth of its own expiry, and counts as expired anyway.
   The age is at least a minute (or half of `expire=`), so that argument needs an expiry of twenty minutes or more.
3. Before a recovery is signed, the blocks that it gives up and that the archive has whole are saved, with their certificates and charters, in a folder for `kestrel orphans`.
   That includes the archive's branch of a fork, if the folders' is kept. If they cannot be saved, nothing is signed. Only `--declare-lost` passes over a segment that the store withholds.

**Tests.** `TestARestoreGoesPastALostOutline`, `TestASegmentWhoseBodiesLackTheirOutlinesIsRefused`, `TestLostOutlinesAreMadeAgainFromANodesOwnAndTheArchivesBodies`;
`TestTheOutlinesSinceTheLastCheckpointOutliveTheirExpiry`, `TestARestoreGoesPastBlocksThatHaveExpired`;
`TestWhatARestoreGivesUpIsSavedWithItsProofs`, `TestTheArchivesBranchIsSavedIfTheFoldersIsKept`, `TestEntriesBeyondALostSegmentAreListedAfterARestore`.

**Cost.** The archive's format changes, to version 3. The archive, and each whole read of it, grows by the size of the outlines: about 5% with entries of 1 KB that do not compress, and more with others (worked out, not measured).
In a quiet log, some outlines and up to ten times as many snapshots stay for good; both hold hashes of keys. A recovery needs time and room to save what it gives up.

## Going on past the hole

If both the outlines and the bodies of one segment were lost, and every disk too, the later entries were saved but the log went on from before them.

**Fix.** With `--declare-lost`, at protocol version 9, the recovery replays up to the hole, and takes from the blocks beyond it their links and whichever changes the membership allows. It then empties the sessions, the packers and the window of keys.
The change `Forget` names the hash of that state, so the recovery key signs it.

| Question | Answer | Not chosen |
|---|---|---|
| Where does a node keep that state? | As a snapshot at the base's height, with the recovery's changes as a last chunk. That chunk's hash is the one that the recovery signs, so a start checks it with the lineage alone | To make the era's first block a checkpoint. No disk has that block when its node starts, and a store keeps no snapshot without its block |
| How do other nodes get it? | They do not. The leader owes a checkpoint at once, and they take that | To send the signed snapshot. A part of it cannot be checked by itself |
| And a node that has the true state? | The era's first block does not apply there, so it takes that checkpoint too | To let it go on, and differ in silence |
| Which writers expire? | All that are dated before the base's end, and all that are undated | To rebuild the sessions from the later blocks. A writer that only the hole had would pass for new |
| The hashes that later blocks must name? | From the headers or the spines of the hole. If one is lost, the log goes back as before | A zero skip link, which would change what clients verify |
| Was the membership changed in the hole? | The command always says that it may have been | A height in every block's control records, only to spare that sentence |

The test on real processes also found that a node gave no old descent to a client that had named the first round's base. After a second restore, that client could not read.

[An independent check](../../checks/check-witness-and-holes.md) found that scoped reads then left entries out, and said nothing. The emptied sessions were also the list of hospitals that had written, and a hole in the sets of patients counts for no other hospital.
The list now stands for any hospital, so those reads are refused: `TestAScopedReadLeavesNothingOutAfterARestorePastLostOutlines`. To keep the names that the other blocks show would miss a hospital that wrote only in the hole.
It also found that the undo of a lost link went into the table, where the next lookup of either key panicked. The recovery now takes only the records that a block could have: `TestLinksBeyondAHoleStillFormTrees`.

**Cost.** No undated writer works in that log again. The plan carries every later block that the stores are not recorded to have, within its bound of 4 GiB.

**Tests.** `TestARestoreGoesPastASegmentThatIsWhollyLost` and the others of its file, and on real processes `TestEntriesBeyondALostSegmentKeepTheirPositions`.

## What is left

No restore can work out the true state. Take two logs, in one of which the lost block revokes a key or seats a node, and in the other does not.
What survives of the two differs only in hashes and signatures, so to tell them apart is to invert SHA-256: `TestKnownBugARestoreDoesNotKnowWhatALostOutlineDecided`. To go back before the hole would lose that revocation too.
