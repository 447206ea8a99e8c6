# Bugs: sink

Deliveries to Kafka and to webhooks.

## Pages

- [A certificate with a byte order mark was refused](bug-pem-with-a-byte-order-mark.md)
- [A compacted topic kept only each patient's last order](bug-compacted-topic.md)
- [A Kafka consumer exited at a restore if its broker was away](bug-restore-ended-a-kafka-consumer.md)
- [A Kafka shard could hang for good once its broker had gone away](bug-kafka-delivery-hung.md)
- [A Kafka shard stopped for good at entries of 1 KB](bug-backlog-exceeded-a-lower-limit.md)
- [A late commit made Kafka have an entry twice](bug-late-commit-repeated-entries.md)
- [A repeat had another body under one `Idempotency-Key`](bug-repeat-had-another-body.md)
- [A standby that lagged took over late](bug-lagging-standby-takes-over-late.md)
- [A widened Kafka consumer claimed entries that it never sent](bug-widened-kafka-consumer.md)
- [An HTTPS webhook stayed on a dead connection](bug-dead-http2-connection.md)
- [Kafka got entries twice once it had forgotten their place](bug-kafka-forgot-the-place.md)
- [Kafka got an entry twice after a restore that lost a later one](bug-kafka-repeated-after-a-restore.md)
- [Kafka got orders twice after a restore that lost none](bug-kafka-place-outlived-its-shards.md)
- [Kafka never got entries that a webhook had left waiting](bug-kafka-dropped-waiting-entries.md)
- [Kafka's refusal named a sound entry](bug-refusal-named-a-sound-entry.md)
- [Orders went to Kafka beyond loopback in the clear](bug-kafka-in-the-clear.md)
- [Refused entries can stop a consumer](bug-refused-entries-stop-a-consumer.md)
