# An instance in a crash loop starved shards

**Found by** an independent check of the consumers (C17).

**How it showed.** A standby crashed just after each start, and was restarted each second. Five of 16 shards delivered nothing for 60 s, though a sound instance ran.

**Cause.** A dead instance's shards went to whichever member was short of its share. That was the next dead one.

**Fix.** The instance that removes a dead one takes its shards, and frees none for 5 s after a removal, in Go and in Python. A newcomer writes only once until it has work, so nothing but time tells whether it has outlived its start.

**Cost.** After a failover the shards are shared out again 5 s later.

**Test.** `TestAnInstanceInACrashLoopHoldsUpNoShardForLong`.
