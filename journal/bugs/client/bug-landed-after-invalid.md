# An append landed after it was called invalid

**Found by** an independent check of the clients (C02).

**How it showed.** A JSON writer's call was at a paused node. It restarted without its link, resent at another node, and got `REASON_INVALID`, with the advice to use a new writer. It did, the paused node woke, and the order was in the log twice.

**Cause.** A missing link says something of one copy only. The sequence number stays free, so another copy can still use it.

**Fix.** Such an entry gets `REASON_LINK_NEEDED`, which leaves the outcome open and says to keep the number. `REASON_OUTCOME_UNKNOWN` would be true too, but callers repeat that unchanged, and so for ever.

**Cost.** A new value of `Reason`. The HTTP status is still 400, and the gRPC code is `failed_precondition`.

**Test.** `TestAnEntryThatCanStillLandIsNotRefusedForGood`. Three tests that required the old reason require the new one, and are otherwise unchanged.
