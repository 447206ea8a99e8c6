# The status is healthy while a replica has problems

**Open.** Found by a review of the known issues (K47). A stopped scoped node, and records of access that cannot be saved, do count against health.

**How it shows.** In `TestKnownBugTheStatusIsHealthyWhileAReplicaHasProblems` a replica says that it has no address for the archive, and `kestrel status --wait` succeeds.

**Cause.** Of a node's own problems, the leader's verdict counts only an acceptor's with the archive.

**A fix, not yet tried.** Carry a replica's problems to the verdict. One hospital's replica could then hold up every other's rolling upgrade, so it needs a choice of which problems count.
