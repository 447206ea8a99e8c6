# Any local caller could cancel any hospital's order

**Found by** a review of the bridges (K73). The options that were not built were only reasoned through.

**How it shows.** With no credentials, a caller on loopback cancels another hospital's order, under a user's name of its choice.

**Cause.** A bridge on loopback has no login, and takes `Kestrel-User` on trust. Any hospital may update any resource.

**What is promised.** Promise 195 allows loopback without TLS, and the guide says that any hospital may update any resource, as a pharmacy must to complete an order.
Promise 37 holds: the new version bears its writer's hospital, which each answer shows. No earlier version is lost.

| Option | |
|---|---|
| The bridge refuses to update another hospital's resource | It stops pharmacies, and no attacker: that hospital runs the bridge, and can append the version itself |
| Readers ignore a version that is not its owner's | Cancellations that are in the log would read as active. It needs a rule that the consortium has signed, from a position on |
| A token or TLS on loopback by default | Every client that follows the guide stops. MLLP has no place for a token |
| The user only from a certificate | An application's certificate serves many users, so the records of access would say less |
| A socket file | Few engines can send MLLP to one |
| **Ask the kernel which user owns the other end** | Built, by `sock_diag`. It serves both bridges, and a sender changes nothing. `/proc/net/tcp` would need no netlink, but lists every socket for each connection |

The kernel gives a closed socket as root's, and may give a listener in place of a missing connection. Both count as nobody.

**Left.** Only Linux is asked. A caller that is let in still names its own user, and may update any hospital's order, as promised. A delivering bridge does not ask who listens.

**Tests.** `TestOnLoopbackOnlyTheNamedUsersAreServed`, `TestACallerThatHasClosedItsSocketIsNobody`.
