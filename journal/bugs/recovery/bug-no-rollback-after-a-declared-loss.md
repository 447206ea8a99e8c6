# No node could go back to 0a5b7b2 after a declared loss

**Found by** an independent check of the operator's tools (E54).

**How it showed.** A log at protocol 7 was recovered with `--declare-lost`. A node that then went back to `0a5b7b2` refused the era's first block, and never voted.

**Cause.** That release does not know a recovery's write-off, and a start replayed the block that holds it.

**Fix.** [A checkpoint](bug-restore-stopped-at-a-declared-loss.md) now follows the first block of such an era, so no start replays that block. The check's script passes with the real program.

**Not chosen.** That release accepts only a trim there, which [writes off every earlier entry](bug-declared-loss-wrote-off-sound-entries.md).

**What is left.** Every node still needs the new program to begin the era. The old one takes the sound blocks below the hole for discarded, so with no archive and a limit on retention it may drop its own copy.

**Test.** `TestAnEraThatDeclaresALossBeginsWithACheckpoint`.
