# The status was healthy while a replica had problems

**Found by** a review of the known issues (K47).

**How it showed.** A replica said that it had no address for the archive, and `kestrel status --wait` succeeded.

**Cause.** The leader judges by heartbeats, and hears none from a replica. Only scoped nodes [told the acceptors of their troubles](../scopes/bug-healthy-with-a-stuck-scoped-node.md).

**Fix.** A replica tells them in the same way, of the faults that count against an acceptor: a problem with the archive, entries that it cannot copy, or a hung disk.
A warning, such as of a certificate that will expire, counts for neither. To count those would have kept a log unhealthy for weeks.

**Cost.** The status says so only after half a minute (`TestKnownBugTheStatusIsHealthyAtTheStartOfAReplicasFault`), which leaves a replica time to get over a fault of the cluster. Until one hospital mends or stops its replica, `status --wait` holds up every hospital's rolling upgrade.

**Test.** `TestTheStatusIsNotHealthyWhileAReplicaHasALastingFault`.

## Telling at once

**Tried.** `troubleAfter` was set to 0. The expected failure then no longer showed, and `TestEveryKeeperKnowsOfATroubleWhileItLasts` still passed. So did the test above, on real processes, in 1.9 s.
In simulated time a keeper knew of a fault after 1 s, since a node looks once a second. A fault of 2 s was reported for 1.9 s.

**Not kept.** It shortens the wrong answer and does not end it. It also lets any passing trouble of a replica, a scoped node or a node's records make the whole log unhealthy.
What that does to rolling upgrades and to the fault tests under load was not measured. Nothing that was run speaks against the change, so it is worth a full run of those.
