# A recovery named the wrong folder as the history

**How it showed.** An independent tester of the operator's tools lost the archive, and gave two folders: one with a retention, which had got furthest, and a copy with the whole log.
The command named the first as the history, and said that nothing was missing. The new era could not read its first 1,100 entries. `--history`, given afterwards, did nothing.

**Cause.** A block below `KeepFrom` counted as surviving if any folder had it. But no plan carries such blocks, and the holder was chosen only by those from `KeepFrom` up.

**Fix.** The command lists every folder that has old blocks which the archive lacks, and says to give them all to one node with `--history`. `kestrel dev restore` does so itself.
The folders may be in any order, and may include the node's own. A folder that has been recovered already takes history too, and keeps its seat.

To carry those blocks in the plan was turned down: it is held in memory, and they may be most of the log.

**Tests.** `TestARecoveryNamesEachFolderThatAloneHasOldEntries`, `TestHistoryMayBeGivenInAnyOrder` and `TestHistoryThatIsGivenLateIsCopied`.

**Cost.** One more step for the operator, when an archive is lost or not given.

## A folder that ends below the plan

An independent tester of the fixes broke this fix. The only disk had stopped before the last checkpoint, and had a segment that the archive had lost.
The recovery named it as the history. `--history` copied nothing from it, and said that it had, and the new era could not read its first entry.

**Cause.** The recovery linked that folder to the base through the archive. `node recover` has no archive, and passed over in silence what it could not link.
Given late, the node's own path meant its new folder, and not the one that had been set aside.

**Fix.** The plan carries the last block of such a folder, with the headers that lead to it, in the fields that it had already. `node recover` names any sound blocks of the history
that it has still not copied: the node must then run and fetch the evidence, and be given them again. Its own path also means the folders that were set aside from it.

**Tests.** `TestHistoryIsCopiedFromAFolderThatEndsBelowThePlan` and `TestHistoryThatCannotBeLinkedIsNamedAndCanBeCopiedLater`.

**Cost.** The plan is larger by a block and a few dozen headers for each such folder. What was not copied is read once more.
