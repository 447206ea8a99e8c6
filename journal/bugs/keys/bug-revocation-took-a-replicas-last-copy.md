# A revocation shut out a replica that had the last copy

**Found by** an independent check of the fixes to revocations (L11, L12).

**How it showed.** The archive was lost, and the status said so. `revoke` took a replica that retained more than the acceptors, with no `--force`.

**Cause.** The guard passed any node with no seat.

**Fix.** It refuses a full replica too while the archive is failing.

**Cost.** Such a revocation needs `--force`.

**What is left.** If the rot has not been noticed, a revocation still takes the node with the last sound copy (L12), since a revoked node reads nothing back. The entries stay on its disk.
No fix was tried. `TestKnownBugARevokedLeaverNeverReadsBackWhatOnlyItHolds` shows it.

**Test.** `TestNoFullReplicaIsRevocableWhileTheArchiveIsFailing`.
