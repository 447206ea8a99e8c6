# Damage was mended at five seconds a block

**Who found it.** An independent check of the core (X05).

**How it showed.** Five megabytes of zeros in one acceptor's pack store were not mended in 100 s. With an erased disk it was healthy in 5 s.

**Cause.** The walk asks for no body that the store still claims. If the scrub then found it damaged, the walk waited 5 s for its sync, block after block.

**Fix.** [The walk does not wait for a body that is neither stored nor queued](bug-an-acceptor-waited-for-dropped-bodies.md), and the next pass asks for it. That fix at first covered only blocks below `KeepFrom`.

**Cost.** None.

**Tests.** `TestAWalkDoesNotWaitForTheSyncOfALostBody`.
