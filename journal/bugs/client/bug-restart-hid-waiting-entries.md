# After a restart, a consumer showed no lag though a shard was stopped

**Who found it.** An independent check of the consumers (D59).

**How it showed.** A refused entry was discarded, and the instance restarted. It said `lag_s` 0 and `waiting` 0, so the alert ended.

**Cause.** The lag counted only entries that had been read, and an inherited one that is discarded never is.

**Fix.** Inherited entries count from the start. Until they are read, their age is the time for which this instance has known of them.

**Test.** `TestADiscardedEntryStillWaitsAfterARestart`.
