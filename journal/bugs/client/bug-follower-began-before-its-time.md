# A JSON follower was given entries from before its time

**Found by** an independent check of the fixes to clients (A04).

**How it showed.** It followed from 3 s ahead, and got the next entry at once.

**Cause.** The read began at the log's end, and nothing checked later blocks' times.

**Fix.** The node passes over blocks until one has reached the time. A page that times out before then is unavailable, since an empty one would name a position to go on from. A gateway-only node waits for the time, and drops earlier entries.

**A check of the fix** had dropped entries use up a stream's limit at a gateway (BA09). Such a stream ends with an error that says to ask again (`TestEarlyEntriesDoNotUseUpALimitAtAGateway`).

**Cost.** At a gateway-only node, a stream with a `limit` may have to be asked for again.

**Test.** `TestAFollowerIsGivenNothingFromBeforeItsTime`.
