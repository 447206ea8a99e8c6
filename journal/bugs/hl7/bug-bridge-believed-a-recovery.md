# The HL7 bridge believed a recovery that knew of no fork

**How it showed.** A bridge had read one branch of a fork, and a recovery that was given no proof kept the other. The bridge went on from its cursor, or told its operator
to go on from the recovery's base. Either way the kept branch's orders between the fork and there were never delivered.

**Cause.** A cursor had a position and an era, and nothing that told two branches apart. So `Client.Survived` could only repeat the recovery's word.

**Fix.** The cursor has a *landmark*: the hash of the block of its last entry. `CURSOR.trail` has earlier ones, further and further apart.
`Survived` reads the entry at each, from the highest that the recovery claims to have kept, and answers with the first whose block is the same.
It takes the recovery's word only for where the bridge began, below which it has read nothing.

**Tests.** `TestSurvivedTellsARestoreFromAForkThatNoOneSaw` replaces the test that showed the bug. `TestBridgeGoesBackToALandmarkThatARestoreKept` and `TestATrailHasALandmarkNearAnyBase` cover the trail.
No test runs a real bridge through such a fork.

**Cost.** `Survived` takes a context and landmarks. The cursor is longer, and each save has one more small write, which is not synced.
A bridge that had got beyond a restore is sent back further than the loss, by up to half as much again, or to an earlier save; more if a power cut has cost it the trail.
A cursor with no landmark, or one that a person has just raised, needs a person after any restore.

**An independent check** saw the tests fail without the comparison of blocks, and without the trail. A node that went on serving the abandoned branch, and nodes that replayed its block, could not raise the answer.

## What is left

A page's `era_from` is still the recovery's word (`TestKnownBugEraFromBelievesARecoveryThatKnewOfNoFork`). Take a plain restore, and the same restore after a fork of which only a liar and one reader know.
An honest node holds the same bytes in both, and `ReadPage` asks it the same. So it can be right in the second only by answering 0 after every restore, which sends every plain reader through the whole log again.
A reader that is to do better must keep hashes of its own, as the Go and Python clients do.

`era_from` has since been removed: [the caller carries a hash](../../design/the-caller-carries-a-hash.md).
