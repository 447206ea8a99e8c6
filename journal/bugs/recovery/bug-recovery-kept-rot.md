# A recovery took a survivor's rotten old block for whole

**How it showed.** An independent tester of the operator's tools zeroed one sector of the last folder, below its last checkpoint, as the runbook says to do for a bad sector.
The recovery said that entries from position 1300 on may be lost. Position 100 was gone, the new era was never healthy, and every read from the start ended there.
It was the same when a second folder that was given had the block.

**Cause.** For blocks below the checkpoint the plan went by the holder's catalog, and read nothing. And a store takes no second copy of what it claims,
so a sound copy, from the plan or from `--history`, would not have replaced the rotten one.

**Fix.** The plan reads back every block, certificate and body that it leaves to the holder. Rot is then a hole like any other: it is carried from another survivor,
or the era goes on from before it, or the operator declares it lost. Below `KeepFrom`, a folder counts for a block that the archive lacks only once it has been read.
`node recover` first reads back, in the node's own folder, the heights that it is about to be offered.

**Tests.** `TestRotBelowTheCheckpointIsNotKeptInSilence`, `TestAPlanMendsRotInItsHolderFromAnotherFolder`, `TestHistoryMendsRotInTheFolderThatItIsCopiedTo` and
`TestARecoveryNamesRotAmongTheBlocksThatTheLogHadTrimmed`, each with rot in a body and an outline, and the two that mend with rot in a certificate too.

**Cost.** The log is down for longer. `consortium recover`, and each dry run, reads all that the log must still keep: with no archive, that is the whole log.
It read about 4,000 small blocks a second, on two cores of an overloaded machine. A limit on the time was turned down, since an entry in the unread part could again be lost.
A block whose certificate alone had rotted counted as a hole. That is [now fixed](bug-recovery-lost-what-a-disk-had-twice.md).

The plan speaks for the folder that it read. If that was a copy, and the node's own folder may have other rot, give the node that copy with `--history`.
`node recover` [names such rot](bug-recovery-lost-what-a-disk-had-twice.md#a-nodes-own-folder).
