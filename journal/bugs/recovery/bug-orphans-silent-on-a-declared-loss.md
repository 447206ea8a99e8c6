# `kestrel orphans` said nothing of a declared loss

**Found by** an independent check of the operator's tools (E51 and E53).

**How it showed.** After `--declare-lost` the command said "These sources hold no orphans", and exited 0. It did so when given the surviving folder and no receipt. It also did so with the lost entry's receipt, under another hospital's scoped key.

**Cause.** Such a block stays on the kept branch, and only receipts were looked up in the log. A scoped read that passed over a position was taken to have read it.

**Fix.** The command reads back what each data folder had to keep, and asks the log for the rest. It fails, and names the positions, if the log has given those up too. It also fails if a scoped key cannot tell.

**Cost.** Each folder is read from its `KeepFrom` up, as a recovery reads it. With no archive that is the whole log.

**What is left.** With no folder that lacks the block, the loss is still missed: `TestKnownBugOrphansMissesADeclaredLossWithNoNodesFolder`. To read the whole log could take days. A field in the status with the blocks that are written off would do.

**Tests.** `TestOrphansNamesADeclaredLossThatAFolderShows` and `TestAScopedKeyReadsOnAfterARestoreAndJudgesOnlyItsOwnOrphans`.
