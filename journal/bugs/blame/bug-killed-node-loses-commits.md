# A node that was killed lost the commits that it had just passed on

**How it showed.** It was admitted, and the test below shows it. The evidence for a false receipt could go with the node.

**The cause.** The node answered first, and wrote up to 10 ms later.

**The fix.** It appends the commit to its bundle before it answers, as a client does.

**The test.** `TestAKillLosesNoCommitThatANodeHasPassedOn`.

**The cost.** One write, not synced, for each new commit. An answer also waits while the bundle is rewritten, so a stalled disk can hold it up. Neither was measured.
