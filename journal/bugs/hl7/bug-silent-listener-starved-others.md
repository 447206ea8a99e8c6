# Unanswered messages starved other patients

**Found by** an independent check of the HL7 bridge (B17).

**How it showed.** With `--consumer` and `--order patient`, another patient got 2 of 10 orders in 150 s.

**Cause.** The shards share the connections, and each retry held one for 30 s.

**Fix.** The retry of an unanswered message takes its connection out of the pool, and leaves a new one. A first silence still costs the others 30 s. A bridge with a cursor file has [another cure](bug-silent-retries-held-a-cursor.md).

**Not chosen.** A new connection for the retry would never be served by a listener that takes one at a time.

**Cost.** Up to one more connection for each shard.

**Test.** `TestTheRetryOfAnUnansweredMessageHoldsUpNoOtherShard`.
