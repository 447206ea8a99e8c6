# An erased matchmaker idled until a client called it

**How it showed.** The matchmakers were a group apart. One that was no founder lost its disk, started, and never caught up. The cluster stayed unhealthy.

**Cause.** By its own empty log the node had no role, so it idled as a spare does. Only acceptors were told by the leader's heartbeats to follow the log.

**Fix.** Once a second the leader tells any member with a role to follow, if that member has yet to commit a block of the certified round. That covers an old disk too.

**Test.** `TestAMatchmakerThatHasForgottenItsRoleCatchesUp`, in `internal/lab/sim`, which can found a separate group of matchmakers now.

**Cost.** None.
