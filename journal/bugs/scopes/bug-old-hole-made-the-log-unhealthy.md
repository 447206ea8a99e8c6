# A hole that nobody can fill made the log unhealthy for a year

**How it showed.** An independent check of the fixes to scopes upgraded a log whose scoped hospital had written within a discarded hole (D01).

**The cause.** [The report of a stuck scoped node](bug-healthy-with-a-stuck-scoped-node.md) did not tell that lasting state from a fault that can be mended.

**The fix.** Such a hole stays among the node's own problems, and is not reported to the acceptors.

**The test.** `TestAHoleThatNobodyCanFillIsNoTroubleToMend`.

**The cost.** The log is called healthy while that hospital's reads are refused.
