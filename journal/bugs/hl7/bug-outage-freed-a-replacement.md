# An outage let a replacement land without its cancellation

**Found by** an independent check of the connectors (D72).

**How it showed.** The log was away, so a batch's cancellation and new order both got `AR`. The engine resent each alone. The cancellation's condition failed, and the order landed.

**Cause.** Holds were noted only if the batch had met a refusal.

**Fix.** An order is held behind any cancellation that has no `AA`. If the log takes no note either, the bridge hangs up, so the batch comes again whole.

**Cost.** While the log is away, such a batch gets no answer, and the bridge hangs up only after a second `--timeout`. Other batches get `AR` as before.

**Test.** `TestAReplacementWaitsForACancellationThatTheLogDidNotSettle`. The check's script stops at a hang-up, so a copy was run that sends the batch again, with the same verdict.
