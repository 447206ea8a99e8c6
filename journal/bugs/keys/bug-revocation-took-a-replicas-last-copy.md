# A revocation shut out a replica that had the last copy

**Found by** an independent check of the fixes to revocations (L11, L12).

**How it showed.** The archive was lost, and the status said so. `revoke` took a replica that retained more than the acceptors, with no `--force`.

**Cause.** The guard passed any node with no seat.

**Fix.** It refuses a full replica too while the archive is failing.

**Cost.** Such a revocation needs `--force`.

**What is left.** If the rot has not been noticed, a revocation still takes the node with the last sound copy (L12), since a revoked node reads nothing back. The entries stay on its disk.
`member replace` used to call that disk free. Now it, `member remove` and `revoke` say to keep the disk until the archive has been read through.
No command puts its entries back in the archive, so the log still cannot serve them. `TestKnownBugNoOneServesARevokedNodesLastCopy` shows that.
A revoked acceptor is now [not released until the leader has read back for it](../archive/bug-dead-leaver-was-released-unread.md). A replica has no release to hold up.

**Rejected.** To refuse the revocation unless it is forced. The status does not say how far back a node's copies go, so it would refuse every node of a log that has dropped anything.
Operators would then always force, which also lifts the guard on whole copies.

**Tests.** `TestNoFullReplicaIsRevocableWhileTheArchiveIsFailing` and `TestARevokedLeaversDiskIsNotCalledFree`.

**Closed by two stores.** A node's copy is now a cache of what two stores have, so rot in one is mended from the other. The known bug's test became `TestARevocationTakesNoLastCopyThoughAStoreLosesEveryEntry`.
With `copies 1` rot in that store still loses entries, whichever node is revoked. That is the setting's stated cost.
