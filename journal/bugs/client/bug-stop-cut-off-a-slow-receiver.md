# An orderly stop cut off a slow receiver, and the entry came twice

**Found by** an independent check of the consumers (C08).

**How it showed.** SIGTERM came while a webhook took 4 s of its 30. The instance exited 0, and the entry was delivered again.

**Cause.** The instance stopped renewing its lease before its workers had finished, and gave them 3 s.

**Fix.** It renews the lease until they have, for up to 30 s.
At first it kept all its shards meanwhile, and an independent check (A01) saw a failover take 28 s. So it gives away each shard that it is done with.

**Cost.** A stop can take 30 s longer.

**Test.** `TestAnOrderlyStopWaitsForASlowReceiver`, `TestASlowStopHoldsUpNoOtherShard`.
