# A Kafka shard stopped for good at entries of 1 KB

**Found by** an independent check of the bridges (B18).

**How it showed.** The broker took 256 KiB at a time, and there was a backlog. The broker was franz-go's mock: Apache Kafka itself was not run.

**Cause.** Each try filled 960 KiB.

**Fix.** The same halving as for [a large record](bug-refusal-named-a-sound-entry.md). The sink keeps the size that was taken.

**Cost.** The same.

**Test.** `TestKafkaFailsOnlyForARecordThatIsRefusedAlone`.
