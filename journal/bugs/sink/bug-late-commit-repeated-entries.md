# A late commit made Kafka have an entry twice

**Found by** a check against faults that other projects' users have met (P02).

**How it showed.** A connection broke with a commit on its way. That commit arrived in the next transaction, and committed its records without their place. The broker was franz-go's mock: Apache Kafka itself was not run.

**Cause.** All of a producer's transactions have one epoch, and franz-go repeated the request unseen.

**Fix.** Neither `EndTxn` nor `TxnOffsetCommit` is repeated. The delivery fails, and the next sink takes a new epoch, which fences the late copy.

**Cost.** A broken connection costs a new sink.

**Test.** `TestKafkaRepeatsNoCommitUnderOneEpoch`.
