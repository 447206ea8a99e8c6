# A power cut lost a reader's last seconds of evidence

**How it showed.** A client or a node acted on a commit that it had written and not synced. If a lying leader then dropped that block, and the reader lost power, no one held the evidence.

**Cause.** The bundle was synced only once a commit had waited a second for confirmation.

**Fix.** `kept.Folder.Append` returns only once the commit is synced. Callers that wait together share one sync. A new bundle's name, and a new folder's, are synced before any commit goes in.
A process also syncs the bundles that it takes over, since their writer may have been killed before its own sync.

**Tests.** `TestAPowerCutLosesNoCommitThatWasActedOn` and `TestAPowerCutLosesNoCommitThatAKilledProcessLeftUnsynced`. They stand in for the disk, and cut no real power.

**Cost.** A receipt or a page with a new commit waits for one sync at the client, and one at a node that passes it on from another. `BenchmarkKeep` takes about 1 ms a commit on a shared virtual disk.
The figures in docs/reference/performance.md were taken before this.

**An independent check** slowed each sync of the folder to 25 ms. A lookup of a key with 260 entries, each in its own block, then failed and blamed honest nodes: a sync for each entry used up every attempt.
At 200 ms, `kestrel append` of 500 lines failed too. Now a page of a lookup has one sync, at the client and at a gateway-only node, and replies to appends that wait together share one.
At 200 ms those two commands take 1.1 s and 4.5 s. The tests are `TestALookupDoesNotWaitForTheDiskAtEachEntry`, `TestRepliesThatWaitTogetherShareOneSyncAndComeAfterIt` and `TestTheCommitsOfOneResponseShareOneSync`.

**A second independent check** held every sync of a real process with `strace`, and found three new faults. A node's packer synced once for each commit, no wait had a limit, and a client's wait counted against the node that it had asked.
Thirty JSON callers, each with a pause of 0.1 s, appended through their hospital's only replica. A Go client turned to signing for itself, and was answered throughout.

| | Before the syncs | With them | Now |
|---|---|---|---|
| The replica's syncs take 200 ms: the median wait | 0.01 s | 2.7 s | 0.3 s |
| They hang: appends answered in 12 s | 3,071 | none | 2,459, after a pause of 2 s |
| A client's own syncs take 3 s: `kestrel append` on a busy log | 6 s | fails, and blames the nodes | 18 s |

Now the packer's answers that wait together share one sync (`TestThePackerDoesNotWaitForTheDiskAtEachCommit`, `TestAnAnswerWaitsUntilItsCommitIsSynced`).
No one waits over 2 s for a sync, writes go on during it, and one of 5 s is warned of (`TestAHungSyncIsWarnedOfAndStopsNoHolder`).
A hang that began while the bundle was being replaced still held its callers, since the rewrite held the folder's lock over its sync. It now lets go, and what is appended meanwhile is copied to the new bundle
(`TestADiskThatHangsDuringARewriteStopsNoHolder`, `TestAHungRewriteIsWarnedOf`). That takes up to 16 MiB of memory, and a kill during the hang can lose those commits if the old bundle refuses writes too.
The check also saw a node with a hung disk that had not exited 4 s after SIGTERM. Its limit is 12 s (`TestANodeThatHangsStillStops`). With every sync held by `strace`, it said so and exited after 12.2 s, though the held threads stayed until the tracer let go.
By reading, the check found no reply that is lost, reordered or given before its sync at a client, and no head that lags a receipt.

**A third independent check** broke that wait twice, in package tests. A caller that came during a sync had 2 s for that one and its own, so with syncs of 1.5 s it went on before its commit was safe.
Each sync now has 2 s from its own start (`TestAPowerCutLosesNothingIfEachSyncIsInTime`). The cost is that a disk whose syncs take 1 to 2 s holds a caller for up to 4 s.
And a sync that hung just after a restart was never warned of, since the warner waited behind it to replace the old bundle. It now gives that up after 2 s (`TestASyncThatHangsAfterARestartIsWarnedOf`).
By reading, no answer leaves the packer before its sync.

## A slow, hung or full disk

**How it showed.** After those 2 s, or at once if the folder refused writes, the holder went on with a commit that was on no disk. And a write that hung, unlike a sync, held its callers for as long as it lasted, as did closing a client.

**Cause.** We took the choice to be between waiting for the disk and losing the evidence. But a commit is evidence only if the log drops its block, and one that two hospitals have confirmed is on an honest disk already.

**Fix.** When its disk fails or is late, the holder asks for confirmation at once, and goes on when it has that or the sync. With neither after 6 s, the attempt fails with a retryable error, and nothing is handed over.
Another goroutine makes the writes, so a hung one holds no caller. Closing gives up on the disk after 6 s.

**Tests.** `TestAHolderNeverActsOnACommitThatAPowerCutWouldLose`, `TestAClientThatCannotSaveHandsOverOnlyWhatIsConfirmed`, `TestNoReceiptIsGivenIfItsCommitCannotBeSaved` and `TestADiskThatHangsAWriteStopsNoHolder`.
The first and last were the expected failures. Three older tests of hung syncs let a holder go on with no confirmation, which is the bug. Each now has something to confirm its commits, and keeps its limits; where one required a written commit at once, it requires a confirmed one.

**Cost.** With a bad disk, each answer waits for a confirmation, and the holder asks for up to fifty a second. One that has a bad disk and also hears from only one hospital gives no answer.
A client that is started on a disk which hangs its reads still waits for it, and so does the saving of a fork's evidence.

**A fourth independent check** found three ways in which a commit was still acted on while it was neither synced nor confirmed. Each test fails without its cure.

- A bundle that was removed under a running node still took writes and syncs, with no warning. Each sync now looks for the file's name (`TestABundleThatHasBeenRemovedSavesNothing`), at the cost of one system call.
- A command whose sync had failed was run again. It found the commit in the first one's bundle, and took it for saved. A process now writes what it is shown, though it has inherited the same
  (`TestACommitThatAnotherProcessCouldNotSyncIsNotTakenForSaved`). So a command on an idle log writes and syncs a bundle too.
- A commit that a recovery gave up stopped waiting, and so passed for confirmed, as did a rival that took its place. A holder with a bad disk now fails its attempts for 6 s after that, and the rival must be confirmed
  (`TestACommitThatARecoveryGaveUpIsNotTakenForConfirmed`, `TestARivalThatOutlastsARecoveryIsNotTakenForSaved`).
