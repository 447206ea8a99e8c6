# A restore from the archive went back to a declared loss

**Found by** an independent check of [the fix for declared losses](bug-declared-loss-wrote-off-sound-entries.md) (I02).

**How it showed.** A recovery declared a block lost, the log went on, and then every disk was lost. The restore gave up all that followed that block, though the archive had it.

**Cause.** A restore replays every outline from a checkpoint on, and the archive never gets a block that is written off. The next checkpoint could be 1,024 blocks away.

**Fix.** The leader makes a checkpoint at once if a block at or above the last one is written off, by a recovery or by `lost=`. The acceptors already archived a snapshot above every gap, if there was one.

**Not chosen.** A checkpoint in every new era would have missed `lost=`. To archive the lost block's outline would not help where that is lost too.

**Cost.** One block and one snapshot for each such write-off. No format changes.

**What is left.** The snapshot reaches the archive some seconds after the write-off, and a restore needs it. Protocol version 6 records no gap, so there the checkpoint still comes with the next replacement or after 1,024 blocks.
So it does [at version 7](bug-no-rollback-after-a-declared-loss.md), if the archive is only a backup.

**Test.** `TestARestoreFromTheArchiveGoesPastARecentDeclaredLoss`.
