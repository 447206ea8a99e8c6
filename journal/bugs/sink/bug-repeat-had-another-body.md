# A repeat had another body under one `Idempotency-Key`

**Found by** a check against faults that other projects' users have met (P04).

**How it showed.** After a failover a webhook that compares bodies answered 422, and the patient's cancellation never came.

**Cause.** The body had `era`, `shard` and `fence`, which belong to the lease. Even the shard can change, when a restore has the consumer made again.

**Fix.** They are the headers `Kestrel-Era`, `Kestrel-Shard` and `Kestrel-Fence`.

**Not chosen.** A key with the fence in it would let such a webhook act on an entry twice.

**Cost.** A receiver that uses them must read the headers.

**Test.** `TestARepeatHasTheSameBodyUnderAnyLease`.
