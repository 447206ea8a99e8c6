# The status was never healthy once a replica was a matchmaker

**Found by** an independent check of the core (A51).

**How it showed.** The matchmakers were a group apart, and one was replaced by a spare with `replica = true`. Every node was up, and the status stayed unhealthy and allowed no failure.

**Cause.** The client counts only the seats that answer it. It kept another hospital's replica only if that was an acceptor, so it never asked this one.

**Fix.** It keeps every node that its verified charter seats, in either group.

**Cost.** None.

**Test.** `TestAnotherHospitalsReplicaIsAskedForItsStatusIfItIsAMatchmaker`.
