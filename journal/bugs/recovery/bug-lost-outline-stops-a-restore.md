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

## What is left

If both the outlines and the bodies of one segment are lost, and every disk too, the later entries are saved but the log goes on from before them:
`TestKnownBugEntriesAfterASegmentThatIsWhollyLostAreSavedButNotRestored`.

No restore can then work out the true state. Take two logs, in one of which the lost block revokes a key or seats a node, and in the other does not.
What survives of the two differs only in hashes and signatures, so to tell them apart is to invert SHA-256. Nor would a checkpoint on request help, since no node is left to make one. A third copy would move the question to the loss of three.

A restore could instead go on from a state that admits what it does not know, refusing every older writer and condition. It would still trust a key that the lost block revoked.
No checkpoint names such a state, so it would change how nodes start and what a recovery signs. It was not built.
