# Self-healing kept to a spare that a witness could not reach

**Found by** an independent check of the members (M11).

**How it showed.** One of three members died, and one acceptor was cut off from the preferred spare. The other spare, which all reached, was never used.

**Cause.** The leader chose one spare by its own view. A witness signs only for a spare that it hears.

**Fix.** The leader petitions for every spare at once. A second choice that has its witnesses waits 200 ms for the first.
Taking the spares in turn was thought of and not built: they would rotate all through `replace_after`, and the preference would be lost.

**Cost.** One petition for each spare, and a watching acceptor sends heartbeats to every spare.

**Test.** `TestADeadMemberIsReplacedByASpareThatTheWitnessesReach`.
