# After a recovery from the archive, old reads waited for a spare that was off

Nothing was lost or wrong. It broke promise 46 for a reader with the default timeout. It came near the 45 s of promise 45, and a longer log was not tried.

**How it showed.** [An independent check](../../checks/promise-check-3.md) recovered a log of 16,000 entries from its archive, and started the three acceptors but not the spare.
Once the status said `Healthy`, `kestrel read` got no entry and exited with 75. A second read, with `--timeout 45s`, took 49 s, and a third 2 s. With the spare started, the first took under a second.

**Cause.** A node serves an archived block only once headers link it to its own chain, and after such a recovery it copies the old headers in the background.
Until then `fetchHeader` asked every peer before the archive. None had them, so each ask waited 2.25 s for the dead one, and a read needs many. Stack dumps showed every node waiting there.
A replica that is off is asked in the same way, by the code; that was not run.

**Fix.** Headers, and the block that has a position, come from whichever of the peers and the archive answers first (`peersOrArchive`). Both answers are checked as before.
The peers get a start of a quarter of a second, unless the archive gave the last answer.

**Not chosen.** Asking the archive first makes reads wait for a hung one. A shorter wait for a silent peer would fail reads of what only a slow peer has; that was only reasoned about.

**Tests.** `TestOldReadsDoNotWaitForADeadSpare`, in which one block took 29 s, and `TestNeitherPeersNorTheArchiveHoldUpTheOther`. On real processes, the read that had failed gave its 16,000 entries in about a second.

**Cost.** The archive gets a request that may be wasted whenever the peers are slow. Background copying, and a read of blocks that the peers ought to hold and do not, still wait 2 s for a dead peer at each ask.

**An independent check** saw the first test fail without the fix, and got no wrong position from an archived block of another branch (`TestAnArchivedGhostMovesNoPosition`).
By reading, a hung folder cannot hold up the wait for the loser, since each of its calls returns when cancelled. It found [an older bug](bug-false-hint.md) in the peers' half.
