# An orderly stop began more messages, and repeated one

**Found by** an independent check of the connectors (U05).

**How it showed.** Sixteen shards queued for one connection. Each still sent after the signal, and the last was cut off at 30 s.

**Cause.** A wait for the connection counted as a delivery that had begun.

**Fix.** `Lease.Check`, which a sink calls after such a wait, fails once its shard is stopping.

**Cost.** None.

**Test.** `TestAStopEndsTheDeliveriesThatHaveYetToSend`.
