# A compacted topic kept only each patient's last order

**Found by** a check against faults that other projects' users have met (P06).

**How it showed.** A reader got one of four orders. The broker was franz-go's mock: Apache Kafka itself was not run.

**Cause.** A record's key is its patient, and the topic's settings were not read.

**Fix.** An instance refuses such a topic when it starts, and whenever it opens a shard. A policy that changes in between is not seen until then.

**Cost.** The Kafka user needs the right `DescribeConfigs` on the topic.

**Test.** `TestKafkaRefusesACompactedTopic`.
