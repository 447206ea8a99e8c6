# A machine that was swapped back in never caught up

**How it showed.** n1 was replaced and patched. Meanwhile the other members were replaced too, and left running. `member replace n5=n1` then never ended.

**Cause.** A released node hears no more of the log, so the old members told n1 for ever that it was released. They were the only nodes that n1's membership seated, so it believed them, and stopped following.

**Fix.** Such word counts only if no one knows better: neither the node's own log, nor a live leader that has committed more. The node also fetches from no one that takes it for released.

**Test.** `TestAReleasedNodeReturnsThoughOthersThatWereReleasedStillRun`, in `internal/lab/sim`.

**Cost.** A liar that claims to lead can keep a node that was down at its release from believing it. That node gets nothing from the others all the same.
