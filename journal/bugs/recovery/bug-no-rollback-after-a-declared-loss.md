# No node could go back to 0a5b7b2 after a declared loss

**Found by** an independent check of the operator's tools (E54).

**How it showed.** A log at protocol 7 was recovered with `--declare-lost`. A node that then went back to `0a5b7b2` refused the era's first block, and never voted.

**Cause.** That release does not know a recovery's write-off, and a start replayed the block that holds it.

**Fix, for a log with an archive.** [A checkpoint](bug-restore-stopped-at-a-declared-loss.md) follows the first block of such an era, so no start replays that block.

**Undone for a log with none.** The checkpoint made the check's script pass. But a second check (F53) then replaced every acceptor with a node of `0a5b7b2`.
Those started from the checkpoint, took the sound blocks below the hole for discarded, and released their only holders. So at protocol 7 such a log gets no early checkpoint.

**Not chosen.** That release accepts only a trim there, which [writes off every earlier entry](bug-declared-loss-wrote-off-sound-entries.md).

**What is left.** With no archive an old node is still stuck, and by the code it can cause the same loss after an ordinary checkpoint: `TestKnownBugALossIsDeclaredInAFormThatTheLastReleaseDoesNotKnow`.
A recovery that also switched the log to protocol 8 would end both. It was not tried.

**Tests.** `TestAnEraThatDeclaresALossBeginsWithACheckpoint` and `TestNoCheckpointIsHastenedPastBlocksThatAnOldNodeWouldLetGo`.
