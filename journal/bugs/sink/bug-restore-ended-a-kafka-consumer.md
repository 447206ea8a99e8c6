# A Kafka consumer exited at a restore if its broker was away

**Found by** a check against faults that other projects' users have met (P14).

**How it showed.** It exited 1. The broker was franz-go's mock: Apache Kafka itself was not run.

**Cause.** The check for a wrong address ran again after the restore, and its error was final.

**Fix.** It runs only at the start. After a restore the instance waits for the broker.

**Cost.** None.

**Test.** `TestKafkaIsWaitedForAfterARestore`.
