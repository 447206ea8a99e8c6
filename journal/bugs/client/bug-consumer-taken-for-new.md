# A consumer whose record was out of reach was taken for new

**Found by** an independent check of the known issues (K19).

**How it showed.** A start script gave the log's end as `--from`. The consumer was off while its last record left the index. It began again at the new end, and never delivered 20 orders.

**Cause.** The search for a record stops at `--from`, and finding none there was taken to show that there is none.

**Fix.** If the search has not reached position 0, the instance refuses unless it is told that the consumer is new. Searching the whole log would need no flag, but each new consumer would read all of it.

**Cost.** On a log that is longer than its index, or that discards, a consumer's first start with `--from` needs `--new`. A script that keeps `--new` and raises `--from` still skips, as it asks.

**Test.** `TestAConsumerWhoseRecordIsOutOfReachIsNotTakenForNew`, and its twin in `python/tests/test_consumer.py`.
