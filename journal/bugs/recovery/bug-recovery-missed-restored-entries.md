# A recovery said that no survivor had entries which a restored folder had

**How it showed.** An independent tester of the fixes made a dry run on a folder that a restore had written, and whose node had not run since.
It said that the entries of the first blocks were lost. The cluster then served them all from that folder.

**Cause.** It went by the folder's count of its whole blocks, which only a running node keeps.

**Fix.** For old blocks that the archive lacks, a folder's blocks are [read back](bug-recovery-kept-rot.md), whatever it has counted.

**Test.** `TestARecoveryFindsOldEntriesThatAFolderHasNotCounted`.

**Cost.** The time of that reading.
