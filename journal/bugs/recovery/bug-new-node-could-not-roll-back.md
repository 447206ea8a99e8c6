# A node that joined before the switch could not roll back

**Found by** an independent check of the operator's tools (O10).

**How it showed.** The release of protocol version 6 exited 2 at `patients_gained_per_hour`, which no operator had set.

**Cause.** Every new `node.toml` had that setting and `memory_bytes`, at their defaults.

**Fix.** At its default, each is written as a comment. A file that was written earlier needs the two lines deleted.

**Cost.** None is known.

**Tests.** `TestANewFileSetsNothingThatTheEarlierReleaseRefuses`.
