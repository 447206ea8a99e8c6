# The status was healthy while a replica had problems

**Found by** a review of the known issues (K47).

**How it showed.** A replica said that it had no address for the archive, and `kestrel status --wait` succeeded.

**Cause.** The leader judges by heartbeats, and hears none from a replica. Only scoped nodes [told the acceptors of their troubles](../scopes/bug-healthy-with-a-stuck-scoped-node.md).

**Fix.** A replica tells them in the same way, of the faults that count against an acceptor: a problem with the archive, entries that it cannot copy, or a hung disk.
A warning, such as of a certificate that will expire, counts for neither. To count those would have kept a log unhealthy for weeks.

**Cost.** Until one hospital mends or stops its replica, `status --wait` holds up every hospital's rolling upgrade.

**Test.** `TestTheStatusIsNotHealthyWhileAReplicaHasALastingFault`.

## Telling at once

A node used to wait half a minute before it told, to leave it time to get over a fault of the cluster. For that long the status was wrong, and a roll could go on.
To tell at once had been tried, and left 1 s, since a node looks once a second. It was not kept then, because it only shortened the wrong answer.

| Option | Verdict |
|---|---|
| Look more often | Shortens the window, and wakes a thousand idle nodes to do it |
| Have every status ask every replica | A monitor that polls would make a thousand connections each time |
| **Tell at once, show the age, and have `--wait` ask** | Chosen. The plain status says how old its word is. The one that gates a roll has no window |

A replica's usual status is passed on to an acceptor, commits a block and lists every member. A thousand of those would be a million rows.
So `--wait` sends `own`, which a node answers from memory. It asks only once all else is healthy, and asks all at once, so silent ones cost one timeout of 2 s between them.
It takes the addresses that two hospitals list, so a leader can neither hide a replica nor send the client elsewhere. A trouble that two hospitals were told of counts even if the leader leaves it out.

**Cost.** A passing trouble makes the log unhealthy for as long as it lasts. A replica that does not answer counts for nothing, as before: it may be behind its hospital's firewall.

**Tests.** `TestANodeTellsOfATroubleAtOnce`, `TestAThoroughStatusAsksAThousandReplicasAtOnce`, `TestALeaderCannotHideATroubleThatTwoHospitalsWereToldOf`.
