# Kafka got orders twice after a restore that lost none

**Found by** a check against faults that other projects' users have met (P15).

**How it showed.** The restore lost the consumer's records, and it was made again with 16 shards in place of one. The broker was franz-go's mock: Apache Kafka itself was not run.

**Cause.** A place in Kafka recorded neither the number of shards nor the filter.

**Fix.** It records both. An instance reads them before it joins, takes that number if it was given none, and refuses another number or filter. A place of an earlier release has neither until its next transaction.

**Cost.** One request for 256 groups at each start.

**Test.** `TestKafkasPlacesKeepTheirShardsAndFilterAcrossARestore`, and for the earlier format `TestKafkaGoesOnFromAPlaceThatHasNoShards`.
