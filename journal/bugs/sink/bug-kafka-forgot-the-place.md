# Kafka got entries twice once it had forgotten their place

**Found by** a review of the consumers (K134).

**How it showed.** An instance committed a transaction and crashed before it had saved its place in the log. The broker dropped the group's offset, and the next instance wrote the entries again.

**Cause.** Only that offset said what the topic had.

**Fix.** The last record of each transaction has the shard's id and place in a header. A shard with no offset reads the topic back for it, from an hour before its next entry's time. A new consumer's first sinks need not.

**Not chosen.** Going by the records' ids would take another consumer's records for this one's.

**Cost.** About 250 bytes a transaction. A shard that changes hands before its first entry reads that hour of the topic.

**Test.** `TestKafkaRepeatsNothingOnceItHasForgottenThePlace`, against a mock broker.

## What is left

A restore can lose the entry that a shard's place names. The shard then cannot prove how much of what the topic has was kept, since it may have followed another branch. So it repeats entries rather than skip any.
A cure would read the topic back, and compare each record's id with the log. It was not tried. `TestKnownBugKafkaGetsAnEntryAgainAfterARestoreThatLostALaterOne` shows it.
