# Any local caller can cancel any hospital's order

**Found by** a review of the bridges (K73). It is open, and the options were only reasoned through.

**How it shows.** With no credentials, a caller on loopback cancels another hospital's order, under a user's name of its choice.

**Cause.** A bridge on loopback has no login, and takes `Kestrel-User` on trust. Any hospital may update any resource.

**What is promised.** Promise 195 allows loopback without TLS, and the guide says that any hospital may update any resource, as a pharmacy must to complete an order.
Promise 37 holds: the new version bears its writer's hospital, which each answer shows. No earlier version is lost.

**What a fix needs.**

| Option | Why it is not small, or not safe |
|---|---|
| The bridge refuses to update another hospital's resource | It stops pharmacies, and no attacker: that hospital runs the bridge, and can append the version itself |
| Readers ignore a version that is not its owner's | Cancellations that are in the log would read as active. It needs a rule that the consortium has signed, from a position on |
| A token or TLS on loopback by default | Every client that follows the guide stops. MLLP has no place for a token |
| The user only from a certificate | An application's certificate serves many users, so the records of access would say less |

TLS with client certificates shuts local callers out today.

**Test.** `TestKnownBugALocalCallerCancelsAnyOrderUnderAnyName`.
