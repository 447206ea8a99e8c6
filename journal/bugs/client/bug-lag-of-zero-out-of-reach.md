# A consumer that could not reach the log showed no lag

**Found by** an independent check of certificates and alerts (T01).

**How it showed.** A consumer's certificate ended. It delivered nothing, and `kestrel_consumer_lag_seconds`, which the guide says to alert on, stayed 0.

**Cause.** The lag counted only entries that the instance had read.

**Fix.** After 15 s with no lookup, from its start on, an instance reports the time since the last one.

**Cost.** None.

**Test.** `TestTheLagGrowsWhileTheLogIsOutOfReach`.
