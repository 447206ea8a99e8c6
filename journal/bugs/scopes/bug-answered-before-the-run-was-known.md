# A restarted node answered before any keeper knew that it ran

**How it showed.** An independent check (G53) started a replica 40 s before the acceptors. It answered a lookup, died, and was revoked. The report had neither the lookup nor a `missing` line.

**The cause.** The keepers had only the earlier, closed run. The new run's first batch waited out a backoff of up to 10 s, and answers did not wait for it.

**The fix.** A run's first answer has that batch offered at once, and waits for it.

**Undone.** For a short while a revoked acceptor with closed records had no `missing` line before its replacement. That widened this bug.

**The test.** `TestAKeeperHearsOfARunBeforeItsFirstAnswer`.

**The cost.** Up to a second, once in a run, if no keeper has heard of it yet.

**What is left.** After that second the node answers all the same: `TestKnownBugARunThatNoKeeperHearsOfLeavesNoMissingLine`.
To refuse would stop all reads beside acceptors of `0161e2d`, which keep no records, and on a full disk. It was not tried.
