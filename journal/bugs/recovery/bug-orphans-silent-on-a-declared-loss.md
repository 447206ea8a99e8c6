# `kestrel orphans` said nothing of a declared loss

**Found by** an independent check of the operator's tools (E51 and E53).

**How it showed.** After `--declare-lost` the command said "These sources hold no orphans", and exited 0. It did so when given the surviving folder and no receipt. It also did so with the lost entry's receipt, under another hospital's scoped key.

**Cause.** Such a block stays on the kept branch, and only receipts were looked up in the log. A scoped read that passed over a position was taken to have read it.

**Fix.** The command reads back what each data folder had to keep, and asks the log for the rest. It fails, and names the positions, if the log has given those up too. It also fails if a scoped key cannot tell.

**Cost.** Each folder is read from its `KeepFrom` up, as a recovery reads it. With no archive that is the whole log.

**What is left.** With no folder that lacks the block, the loss is still missed: `TestKnownBugOrphansMissesADeclaredLossWithNoNodesFolder`. To read the whole log could take days. A field in the status with the blocks that are written off would do.

**Tests.** `TestOrphansNamesADeclaredLossThatAFolderShows` and `TestAScopedKeyReadsOnAfterARestoreAndJudgesOnlyItsOwnOrphans`.

## The fix doubted recoveries that lost nothing

An independent check of the fix (H53) gave the command sound folders that lacked some bodies, as a spare's does. Under a scoped key, or an operator's that may not read, it could not ask the log, and exited 1.

A recovery signs the hash of its changes, and write-offs are among them. If each recovery that led to the era has the hash of the one change that seats its nodes, none declared a loss, and such a key need not ask. A key for the whole log asks as before.

**Not chosen.** Letting one folder make up for another would hide a declared loss, if the recovery was not given the better folder. The status has `KeepFrom`, but only with an archive, and as one node's word.

**Still open.** A client cannot rebuild the changes of a recovery that also enrolled or revoked a key, so after one the doubt stays: `TestKnownBugOrphansDoubtsALosslessRecoveryThatChangedKeys`.

**The price.** After a lossless recovery, only a key for the whole log is told of positions that a folder lacks and that the log gave up in another way, by retention or an archive's `lost=`.

`TestOrphansNeedsNoWholeLogKeyAfterALosslessRecovery` and `TestAnOperatorDoubtsWhatAFolderLacksOnlyAfterADeclaredLoss` show the bug. `TestAScopedKeyDoubtsADeclaredLossWhateverOtherFoldersHave` guards against too wide a fix.
