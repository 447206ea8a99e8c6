# `kestrel orphans` said nothing of a declared loss

**Found by** an independent check of the operator's tools (E51 and E53).

**How it showed.** After `--declare-lost` the command said "These sources hold no orphans", and exited 0. It did so when given the surviving folder and no receipt. It also did so with the lost entry's receipt, under another hospital's scoped key.

**Cause.** Such a block stays on the kept branch, and only receipts were looked up in the log. A scoped read that passed over a position was taken to have read it.

**Fix.** The command reads back what each data folder had to keep, and asks the log for the rest. It fails, and names the positions, if the log has given those up too. It also fails if a scoped key cannot tell.

**Cost.** Each folder is read from its `KeepFrom` up, as a recovery reads it. With no archive that is the whole log.

**What is left.** With no folder that lacks the block, the loss was still missed. To read the whole log could take days. A field in the status with the blocks that are written off would do.

**Tests.** `TestOrphansNamesADeclaredLossThatAFolderShows` and `TestAScopedKeyReadsOnAfterARestoreAndJudgesOnlyItsOwnOrphans`.

## The fix doubted recoveries that lost nothing

An independent check of the fix (H53) gave the command sound folders that lacked some bodies, as a spare's does. Under a scoped key, or an operator's that may not read, it could not ask the log, and exited 1.

A recovery signs the hash of its changes, and write-offs are among them. If each recovery that led to the era has the hash of the one change that seats its nodes, none declared a loss, and such a key need not ask. A key for the whole log asks as before.

**Not chosen.** Letting one folder make up for another would hide a declared loss, if the recovery was not given the better folder. The status has `KeepFrom`, but only with an archive, and as one node's word.

**What was left.** A client cannot rebuild the changes of a recovery that also enrolled or revoked a key, so after one the doubt stayed.

`TestOrphansNeedsNoWholeLogKeyAfterALosslessRecovery` and `TestAnOperatorDoubtsWhatAFolderLacksOnlyAfterADeclaredLoss` show the bug. `TestAScopedKeyDoubtsADeclaredLossWhateverOtherFoldersHave` guards against too wide a fix.

## It said "no orphans" of what it had not looked up

After a lossless recovery, a scoped or operator-only key did not ask the log for what a folder lacks, so an archive's `lost=` went unnoticed. With no folder, so did a declared loss.

**Fix.** A scoped key now asks, and names the positions that it is told are gone. Where it cannot tell, or a recovery is not proved lossless, the command prints `Not checked`, and does not say "no orphans".

**Not chosen.** To exit 1 there would fail every run after a recovery that revoked a liar, with no way to go on.
The era's first block has the write-offs, under the recovery's hash. But it has no position, so a client gets it only by reading across it, and it may have been discarded.
So the two open bugs above need a field in the API that gives a recovery's changes, and the blocks that are written off.

**Test.** `TestNoKeyIsSilentOnWhatAFolderLacksAndTheLogHasGivenUp`.

## The log now says what it has written off

The call `Gaps` gives the declared ranges as positions, from the replicated state and the headers at their ends. It needs a fresh head and no right to read, and takes the word of the hospital's own node or of two hospitals.
`kestrel orphans` names each lost run before the era's base, less the receipts at its ends. That replaces all three fixes above: no folder is read back, no key is in doubt, and nothing is `Not checked`.

**Not chosen.** To give each recovery's changes too. The state has every write-off, the operators' `lost=` among them, and the era's first block may have been discarded.

**Limits.** A loss that an earlier recovery declared is named again after each later one.

**Tests.** `TestOrphansNamesADeclaredLossWithNoNodesFolder`, `TestAScopedKeyNamesADeclaredLossWhateverOtherFoldersHave`, `TestOrphansNameJustWhatTheLogHasWrittenOff`, `TestGapsGivesThePositionsThatAreWrittenOff`.

## A loss at protocol 6 passed for a discard

A recovery at protocol version 6 can record a loss only as a trim. The command said how far entries had been let go, and exited 0.

**Fix.** A recovery trims for no other reason, and its changes are in its era's first block. If the log begins just where such a trim put it, `Gaps` calls all before that lost, and the command fails.
That the first block may have been discarded, which ruled this out before, does no harm: the log has then discarded past the loss, and would have let those entries go anyway.

**Not chosen.** To have such a recovery lift the protocol and write the blocks off. That helps no recovery that has been made. The trim does not say where the loss began, so the run is named from position 0.

**Test.** `TestGapsTellsARecoverysTrimFromADiscard`.
