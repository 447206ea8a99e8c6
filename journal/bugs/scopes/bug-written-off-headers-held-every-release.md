# A newcomer waited for ever for the sets of blocks that were written off

**How it showed.** An independent check of the fixes to scopes wrote off old blocks with their sealed headers, and replaced two acceptors (D05).
The log was never healthy again, and the second leaver was never released, even with a waiver. 0a5b7b2 did not have this bug.

**The cause.** A copy of the sets is asked for by the hash of the hole's last block. The failure to read that header passed for a passing one, so the sets were always on their way.

**The fix.** A header that is gone ends the wait. That came with [another fix](bug-dead-node-awaited-for-sets-it-lacked.md), and the check's script passes with it.

**The test.** `TestANewcomerDoesNotWaitForTheSetsOfBlocksWhoseHeadersAreWrittenOff`.

**The cost.** Such a newcomer does not copy the sets of those blocks, even if other nodes have them.
