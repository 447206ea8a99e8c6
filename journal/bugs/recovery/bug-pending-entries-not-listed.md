# After a crash and a recovery, the last acknowledged entries were on no list

**How it showed.** An independent tester killed five acceptors under load, and recovered from all five folders. In 6 runs of 20 the last one or two acknowledged entries were not in the new log.
Every folder had them, and `kestrel orphans` said that there were none. So nobody would have sent them again. That broke promises 42, 49 and 59.

**Cause.** An entry is acknowledged before any node has recorded its block's certificate. After a crash that block is pending, and `orphans` read only committed blocks.
Also, `node recover` left such a folder in place, and it forgot the block once the new era committed another at that height.

**Fix.** `orphans` lists the entries of pending blocks that their leader signed, and that the era did not keep. If one is not in the log, and no source has its certificate, its fate is `uncertified`.
The command fails, and names the block, if no source has one of its packs. `node recover` first saves such blocks in `DATA/pending-before-era-N`, and says so. That is a small data folder, of the same format.

**Tests.** `TestEntriesOfPendingBlocksAreListed`, `TestAPendingBlockThatGivesNoEntriesIsNamed` and `TestAFolderThatStaysInPlaceSavesItsPendingBlocks`.

**Cost.** The lists have a fourth fate, and may have entries that were never acknowledged. Nothing in a pending block tells the two apart. A lying leader can put an entry there that no majority saw.

[An independent tester](../../checks/fixes-tried-pending.md) then had one order listed twice: a leader proposed it and died, and the next committed it elsewhere.
An uncertified entry is now listed only if it is not certified at another position, and only once (`TestAnEntryThatWasProposedTwiceIsListedOnce`).
That first kept the higher position, and [another tester](../../checks/fixes-tried-leavers.md) had two orders swapped by it. The later round now decides (`TestAnEntryThatWasProposedTwiceIsListedWhereTheLaterLeaderPutIt`).
A pending block that had rotted passed in silence, and is now named (`TestAPendingBlockThatHasRottedIsNamed`).
An old folder's pending block, at a position that had been discarded, made every fate `unknown`. It now does so only to uncertified entries (`TestAnOldPendingBlockCastsNoDoubtOnLaterOrphans`).

## A node that was not recovered

**How it showed.** The same tester started a node without `node recover`. It followed the new era, and forgot its pending blocks. Its folder then held "no orphans".

**Fix.** The store now hands over its undecided blocks of earlier eras before it writes the first commit of a later one (`blockstore/era.go`).
The node saves them in the same `DATA/pending-before-era-N`, with the code that `node recover` uses (`internal/store/givenup`), and warns in its log. If it cannot, it takes no further write, and says why.
A change of leader or an anchor begins no era, and saves nothing. Halting was the other choice. It would stop nodes for blocks that were never committed.

**Tests.** `TestANodeThatIsNotRecoveredSavesItsPendingEntries`, `TestNoCrashOnTheWayIntoAnEraLosesAPendingBlock` and `TestANodeSavesNothingWithinAnEraOrThatTheNextEraKeeps`.

**Cost.** A node that has such blocks stops writing while it saves them, once in an era. It does so even if `node recover` has saved them already. No format changed.

## A certificate that had survived

**How it showed.** The first tester's audit of a folder showed 1,076 committed entries, and the recovery went on from 1,034. A node keeps the commits that it passes on in `DATA/kept`, which only the audit read.

**Fix.** Where no other source goes on, a recovery now takes pending blocks of any folder, up to a certificate from any folder's `kept` or evidence (`recovery/certified.go`).
It also takes the bodies that ride only in a pending copy. A node that had the block and the certificate would have committed it, so this trusts nothing new. It leaves a block out:

- if hashes do not link it to the branch that is kept, or any certificate in the folders is of a rival. Only an operator may choose a branch;
- if an earlier era has given it up;
- if one of its bodies is lost, even with `--declare-lost`, which would make the log give up everything before it.

**Tests.** `TestARecoveryKeepsThePendingBlocksThatASurvivingCertificateCommits`, `TestARecoveryKeepsAPendingCheckpoint` and `TestACertificateBringsBackNothingThatAnEraGaveUp`.

**Cost.** A recovery fails if a folder has pending blocks and a file in `kept` cannot be read. A block that a corrupt leader had certified and then dropped can be kept, if no folder shows its rival. That was already so for a folder's last commit.

## `dev restore` did not name the folders

It dropped what each node's recovery reported. It now names the folders that were saved or set aside (`TestDevRestoreNamesTheFoldersThatNodesSaved`).

## What is left

A recovery still gives up the pending blocks of which no folder has a certificate, and says from which position. They may never have been committed, and a plan needs a certificate of its base. `orphans` lists them (`TestKnownBugARecoveryGivesUpAPendingBlockWithNoCertificate`).

Within one era, a node still forgets a pending block when another is committed at its height. That is routine after a change of leader.
The forgotten block can have been acknowledged only if the log has forked. So after a fork, stop every node and copy its folder, and give `orphans` the writers' receipts too (`TestKnownBugAForkMakesANodeForgetAPendingBlock`).
No cure was tried: a node cannot tell that block from the many that were never committed, and would have to keep them all.
