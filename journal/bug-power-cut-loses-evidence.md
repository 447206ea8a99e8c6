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

**A cost that remains.** A node's packer still syncs once for each commit that an acceptor sends it. At 300 appends a second through a replica, the median wait was 8 ms with the usual disk,
0.3 s with syncs of 25 ms, and 6.4 s with syncs of 200 ms. All were acknowledged. The wait for a sync has no limit, so a replica whose disk hangs acknowledges nothing.

A folder that refuses writes is still only warned of, and the reader goes on. To refuse would let one full disk stop a ward's orders.
