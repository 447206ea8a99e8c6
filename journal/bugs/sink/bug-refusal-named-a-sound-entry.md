# Kafka's refusal named a sound entry

**Found by** a check against faults that other projects' users have met (P07).

**How it showed.** An operator who gave the logged id to `--skip` lost a sound order. The broker was franz-go's mock: Apache Kafka itself was not run.

**Cause.** One large record failed its whole transaction, and the first entry was named.

**Fix.** A refused transaction is halved, under a new epoch, until it is taken or has one record. Only that is reported.

**Cost.** A new connection for each halving.

**Test.** `TestKafkaFailsOnlyForARecordThatIsRefusedAlone`.
