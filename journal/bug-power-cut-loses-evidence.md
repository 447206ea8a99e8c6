# A power cut lost a reader's last seconds of evidence

**How it showed.** A client or a node acted on a commit that it had written and not synced. If a lying leader then dropped that block, and the reader lost power, no one held the evidence.

**Cause.** The bundle was synced only once a commit had waited a second for confirmation.

**Fix.** `kept.Folder.Append` returns only once the commit is synced. Callers that wait together share one sync. A new bundle's name, and a new folder's, are synced before any commit goes in.
A process also syncs the bundles that it takes over, since their writer may have been killed before its own sync.

**Tests.** `TestAPowerCutLosesNoCommitThatWasActedOn` and `TestAPowerCutLosesNoCommitThatAKilledProcessLeftUnsynced`. They stand in for the disk, and cut no real power.

**Cost.** A receipt or a page with a new commit waits for one sync at the client, and one at a node that passes it on from another. `BenchmarkKeep` takes about 1 ms a commit on a shared virtual disk.
The figures in docs/performance.md were taken before this.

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
A hang that begins while the bundle is being replaced still holds its callers, as it did before the syncs. So does closing: in all three versions, a node with a hung disk logged its stop at SIGTERM, and had not exited 4 s later.
By reading, the check found no reply that is lost, reordered or given before its sync at a client, and no head that lags a receipt.

**Still open.** A power cut during a sync that has outlasted the wait loses its commits: `TestKnownBugAPowerCutDuringASlowSyncLosesItsCommits`. The wait with no limit closes that, and is the middle column.

A folder that refuses writes is still only warned of, and the reader goes on. To refuse would let one full disk stop a ward's orders.

**A third independent check** broke that wait twice, in package tests. A caller that came during a sync had 2 s for that one and its own, so with syncs of 1.5 s it went on before its commit was safe.
Each sync now has 2 s from its own start (`TestAPowerCutLosesNothingIfEachSyncIsInTime`). The cost is that a disk whose syncs take 1 to 2 s holds a caller for up to 4 s.
And a sync that hung just after a restart was never warned of, since the warner waited behind it to replace the old bundle. It now gives that up after 2 s (`TestASyncThatHangsAfterARestartIsWarnedOf`).
By reading, no answer leaves the packer before its sync.
