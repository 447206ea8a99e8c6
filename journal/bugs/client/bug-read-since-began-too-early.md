# A read since a time began too early at a node that was behind

**Found by** an independent check of the clients (C11).

**How it showed.** At a replica that had been paused, a JSON read began 10,000 entries before its time.

**Cause.** The node searched only up to its own end.

**Fix.** For a time past its end, a node first gets a fresh head. A read of spans that does not follow is exempt, since its caller checks where it starts.

**Cost.** Such a read needs a quorum.

**Test.** `TestANodeThatIsBehindStartsNoReadBeforeItsTime`.
