# Kafka never got entries that a webhook had left waiting

**Found by** an independent check of the connectors (D73).

**How it showed.** A webhook refused an order, and the consumer was moved to `--kafka`. The order and its cancellation never reached the topic, and the lag was 0.

**Cause.** The sink takes all before its place for delivered. Later entries went ahead of the inherited ones, and moved that place past them.

**Fix.** With `Config.InOrder`, which Kafka's instances have, a shard waits until its inherited entries are read, and then goes in the log's order.

**Not chosen.** That order for every sink: one refused entry that is far back would hold up its shard at each failover.

**Cost.** Such a shard waits while those entries cannot be read, or the broker refuses one.

**Test.** `TestKafkaGetsWhatAWebhookLeftWaiting`, against a mock broker, and `TestASinkThatNeedsTheLogsOrderGetsInheritedEntriesFirst`.
