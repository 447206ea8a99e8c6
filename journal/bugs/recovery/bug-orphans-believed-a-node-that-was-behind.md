# `kestrel orphans` believed a node that was behind

**Found by** an independent check of the operator's tools (E72).

**How it showed.** After a second recovery, `orphans --node SPARE` said "no orphans" of an archive that had an order which was given up. After a first, it said that there had been no recovery.

**Cause.** It took the latest recovery from one node's evidence. An idle spare has not followed the era, and nor at first has a scoped node.

**Fix.** It first takes a fresh head, and uses only evidence that has that head's era. It asks again while the node catches up, and exits 75 after 60 tries.

**A first try** exited 75 at once. That failed a plain run just after a recovery, whose own hospital's node was a moment behind.

**Cost.** The command needs a quorum, even if it has nothing to look up.

**Test.** `TestOrphansTakesNoIdleSparesWordForTheEra`.
