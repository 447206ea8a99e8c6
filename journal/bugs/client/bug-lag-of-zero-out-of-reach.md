# A consumer that could not reach the log showed no lag

**Found by** an independent check of certificates and alerts (T01).

**How it showed.** A consumer's certificate ended. It delivered nothing, and `kestrel_consumer_lag_seconds`, which the guide says to alert on, stayed 0.

**Cause.** The lag counted only entries that the instance had read.

**Fix.** After 15 s with no lookup, from its start on, an instance reports the time since the last one.

**Cost.** None.

**Test.** `TestTheLagGrowsWhileTheLogIsOutOfReach`.

**The HL7 bridge** had the same fault, with a cursor or a consumer, and its alert for a stall needs a lag above 0. It has the gauge `kestrel_hl7_out_of_touch_seconds`, and the alert `KestrelHL7OutOfTouch`. `TestAGaugeGrowsWhileTheLogIsOutOfReach` shows the gauge.
