# A power cut lost a reader's last seconds of evidence

**How it showed.** A client or a node acted on a commit that it had written and not synced. If a lying leader then dropped that block, and the reader lost power, no one held the evidence.

**Cause.** The bundle was synced only once a commit had waited a second for confirmation.

**Fix.** `kept.Folder.Append` returns only once the commit is synced. Callers that wait together share one sync. A new bundle's name, and a new folder's, are synced before any commit goes in.
A process also syncs the bundles that it takes over, since their writer may have been killed before its own sync.

**Tests.** `TestAPowerCutLosesNoCommitThatWasActedOn` and `TestAPowerCutLosesNoCommitThatAKilledProcessLeftUnsynced`. They stand in for the disk, and cut no real power.

**Cost.** A receipt or a page with a new commit waits for one sync at the client, and one at a node that passes it on from another. `BenchmarkKeep` takes about 1 ms a commit on a shared virtual disk.
One stream takes no more commits a second than its disk does syncs. The figures in docs/performance.md were taken before this.

A folder that refuses writes is still only warned of, and the reader goes on. To refuse would let one full disk stop a ward's orders.
