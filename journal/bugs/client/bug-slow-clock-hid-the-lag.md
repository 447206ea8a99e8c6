# A consumer whose clock was slow showed no lag

**Found by** an independent check of clocks (T05).

**How it showed.** By reading: an entry whose time is ahead of the consumer's clock has an age of 0, however long it waits.

**Cause.** The age came from the block's time alone.

**Fix.** It is at least the time since the instance first knew that the log had the position. Python shows no lag in seconds.

**Cost.** Up to 32 KB an instance.

**Test.** `TestTheLagGrowsThoughThisClockIsBehindTheLogs`.
