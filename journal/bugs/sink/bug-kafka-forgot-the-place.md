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
That [has since been fixed](bug-kafka-repeated-after-a-restore.md) in another way.

A cure of about 50 lines was built, and not kept. A shard whose place was lost read the topic back for its last record below the restore, and went on after that if the log had an entry with its id.
It told its own records from another consumer's by the broker's producer id. Each case ran once against the mock broker, with the entries `kept`, `lost` and, after the restore, `new`:

| Case | Written after the restore |
|---|---|
| Nothing else happens | `new` alone. The expected failure no longer showed |
| The broker has deleted the old records, as its retention would | `kept` again, and `new`. A reader that had read on gets `kept` twice |
| The broker refuses fetches | Nothing in 15 s. The shard waited for the read-back |

So it cures the plain case, but not the bug. Two more doubts were not measured. Each such shard reads the topic from an hour before its next entry, before it delivers anything.
And the cure needs a transactional id to keep its producer id, which a broker does only until that id expires. It never ran against Apache Kafka. A wrong skip would lose an entry, where today a repeat has its id.
