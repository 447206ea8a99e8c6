# After a crash and a recovery, the last acknowledged entries were on no list

**How it showed.** An independent tester killed five acceptors under load, and recovered from all five folders. In 6 runs of 20 the last one or two acknowledged entries were not in the new log.
Every folder had them, and `kestrel orphans` said that there were none. So nobody would have sent them again. That broke promises 42, 49 and 59.

**Cause.** An entry is acknowledged before any node has recorded its block's certificate. After a crash that block is pending, and `orphans` read only committed blocks.
Also, `node recover` left such a folder in place, and it forgot the block once the new era committed another at that height.

**Fix.** `orphans` lists the entries of pending blocks that their leader signed, and that the era did not keep. If one is not in the log, and no source has its certificate, its fate is `uncertified`.
The command fails, and names the block, if no source has one of its packs. `node recover` first saves such blocks in `DATA/pending-before-era-N`, and says so. That is a small data folder, of the same format.

**Tests.** `TestEntriesOfPendingBlocksAreListed`, `TestAPendingBlockThatGivesNoEntriesIsNamed` and `TestAFolderThatStaysInPlaceSavesItsPendingBlocks`.

**Cost.** The lists have a fourth fate, and may have entries that were never acknowledged. Nothing in a pending block tells the two apart. A lying leader can put an entry there that no majority saw.

[An independent tester](fixes-tried-pending.md) then had one order listed twice: a leader proposed it and died, and the next committed it elsewhere.
An uncertified entry is now listed only if it is not certified at another position, and only once (`TestAnEntryThatWasProposedTwiceIsListedOnce`).
That first kept the higher position, and [another tester](fixes-tried-leavers.md) had two orders swapped by it. The later round now decides (`TestAnEntryThatWasProposedTwiceIsListedWhereTheLaterLeaderPutIt`).
A pending block that had rotted passed in silence, and is now named (`TestAPendingBlockThatHasRottedIsNamed`).
An old folder's pending block, at a position that had been discarded, made every fate `unknown`. It now does so only to uncertified entries (`TestAnOldPendingBlockCastsNoDoubtOnLaterOrphans`).

## What is left

The same tester started a node without `node recover`. It followed the new era, and forgot its pending blocks (`TestKnownBugANodeThatIsNotRecoveredForgetsItsPendingEntries`).
The node itself could save them, or halt, when it first meets an era that gives them up. Neither was tried, for lack of time.

The recovery still gives those entries up, and says from which position. A pending block may never have been committed, and a plan needs a certificate of its base.
A node that passed the receipt on may have one in `DATA/kept`. Neither the recovery nor `orphans` reads that.
