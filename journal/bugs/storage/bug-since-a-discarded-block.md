# A read since a time called entries discarded that were all there

**How it showed.** An independent tester ran `kestrel read --since` with a time just after the last discarded entry. It failed with "discarded",
though every entry from that time on was there. That breaks promise 54.

**Cause.** To prove where the read begins, the node read the outline of the last block before that time. That block was discarded.

**Fix.** If the outline cannot be read, the proof comes from the node's evidence, which has the block's proposal and a later certificate. A read that wants no proof asks for neither.

**Tests.** `TestAReadSinceATimeDoesNotNeedTheBlockBeforeIt` and `TestTheEvidenceProvesABlockThatIsDiscarded`. Each fails without its half of the fix.

**Cost.** Such a proof can have some hundreds of headers. A node that has not copied the evidence yet still answers as before (`TestKnownBugANodeThatLacksTheEvidenceCallsATimeDiscarded`).
