# The second copy of the outlines was not taken when it was needed

**How it showed.** An independent tester of the fixes found three cases in which [the copy at the end of the bodies](../recovery/bug-lost-outline-stops-a-restore.md) was there, and did not help.

| Case | Cause | Fix |
|---|---|---|
| An outline is listed and never given. A read and a restore failed | The reader took another copy only of outlines known to be lost | It does so for withheld ones too. If no copy will do, they still count as withheld |
| An outline is lost, and a proxy answers the ranged read with a 404. A restore gave up entries that survived | Neither a hash nor the listing bears out a ranged read | If the ranged read gives no sound copy, the whole object is read, and that decides |
| A segment has only its bodies. A restore gave it up, with all after it. As the last one, it passed for the end | Segments were found only by their evidence or outlines | A restore, and a node that mends, work both out from the bodies and verify them as usual. Bodies above the end show that the log went on |

**Why not every reader.** An audit reads no bodies. If any reader took bodies alone, a liar could leave there a branch that readers are given and no audit sees.
So `kestrel archive read` fails at such a segment, until a node has stored it again.

Bodies that are listed and never given still stop a restore, even with `--declare-lost`. They are the only copy of their entries, and are not known to be lost: `TestKnownBugWithheldBodiesStopARestoreThatDeclaresLosses`.

**Tests.** `TestWithheldOutlinesAreTakenFromTheBodies`; `TestARangedReadThatFailsDoesNotShowThatOutlinesAreLost`;
`TestARestoreTakesASegmentThatHasOnlyItsBodies`, `TestASegmentWithOnlyItsBodiesLeftIsNotTheEnd`, `TestASegmentIsStoredAgainFromItsBodiesAlone`.
Four older tests of a restore took a segment with sound bodies for lost. They now harm the bodies too.

**Cost.** No format changes. A restore makes more listings, and a look for the end may download one object of bodies.
If an upload was cut off after its bodies and no node is left to repeat it, `kestrel archive read` prints all before it and then fails.

## An old segment that no node could mend

An independent tester of the fixes broke this fix. A segment below `KeepFrom` kept only its bodies, and every disk was lost. The restore counted it as surviving, and the new era could never read it.

**Cause.** The mender compared the segment with the node's own header of its last block. After a restore, that header is only in those bodies.

**Fix.** It takes the parent hash of the block above instead. Such segments mend from the top down.

**Test.** `TestASegmentThatHasOnlyItsBodiesIsJudgedByTheBlockAbove`. **Cost.** None.

## A stop during an upload

The same tester found that an orderly stop could cut an upload off after its bodies. `kestrel archive read` then called the archive damaged, in 8 of 12 stops that were aimed at an upload.

**Fix.** A node that is told to stop gives each segment that it has begun to store 3 s more. The reader's error says that a cut upload looks the same, and that a running node repeats it.

**Test.** `TestAStopFinishesTheSegmentThatItHasBegun`. **Cost.** With a hung archive, a stop takes up to 3 s longer.

**What is left.** A kill, or a store that needs longer, still cuts an upload off: `TestKnownBugAnUploadThatIsCutOffLooksLikeDamage`. No reader can tell that from a last segment that has lost two objects.
To undo the fix would let such a loss pass for the end, which is worse.
