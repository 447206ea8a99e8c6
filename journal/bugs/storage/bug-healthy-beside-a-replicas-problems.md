# The status was healthy while a replica had problems

**Found by** a review of the known issues (K47).

**How it showed.** A replica said that it had no address for the archive, and `kestrel status --wait` succeeded.

**Cause.** The leader judges by heartbeats, and hears none from a replica. Only scoped nodes [told the acceptors of their troubles](../scopes/bug-healthy-with-a-stuck-scoped-node.md).

**Fix.** A replica tells them in the same way, of the faults that count against an acceptor: a problem with the archive, entries that it cannot copy, or a hung disk.
A warning, such as of a certificate that will expire, counts for neither. To count those would have kept a log unhealthy for weeks.

**Cost.** The status says so only after half a minute (`TestKnownBugTheStatusIsHealthyAtTheStartOfAReplicasFault`), which leaves a replica time to get over a fault of the cluster. Until one hospital mends or stops its replica, `status --wait` holds up every hospital's rolling upgrade.

**Test.** `TestTheStatusIsNotHealthyWhileAReplicaHasALastingFault`.
