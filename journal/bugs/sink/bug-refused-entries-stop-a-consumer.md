# Refused entries can stop a consumer

**Found by** [an independent check of consumers](../../checks/check-consumers.md) (K63). It is open, and the options were only reasoned through.

**How it shows.** Another hospital appends entries that the sink refuses, on 64 keys of a shard. A sound order then waits until a person acts. Nothing is lost, and the lag shows it.

**Cause.** A consumer's record lists each waiting key, and an instance holds each waiting entry in memory. So both are bounded, as promise 165 says.

**What a fix needs.**

| Option | Why it is not small, or not safe |
|---|---|
| Higher bounds | A writer needs only more entries, and a record must fit in one entry |
| Dropping what is refused | That loses orders |
| A bound for each hospital, beyond which all of its entries wait | A later cancellation from another hospital could pass its order, unless every key that waits is known. That set has no bound |
| Waiting keys in entries of their own, read from the log when they are retried | It looks sound, and is a new version of the record, in Go and Python. It would not help Kafka or `--order log`, which keep the log's order |

Pages of waiting positions, which a record names, would lift only the record's bound. An instance would still hold each waiting key in memory, and a new holder would read each one before it delivered anything.
To have no bound, an instance must ask the log's index whether a key is parked, behind a filter in memory. None of that has been built.

**Test.** `TestKnownBugRefusedEntriesCanStopAConsumer`.
