# A widened Kafka consumer claimed entries that it never sent

**Found by** an independent check of the connectors (U04).

**How it showed.** An instance with a key for the whole log joined a scoped one. Up to 31 orders after the record's `from` never reached Kafka.

**Cause.** Kafka's place was ahead of the record's, and the sink took all before it as had.

**Fix.** The place says whether its writer was scoped. If so, the record's `from` moves to that place, which is where the whole log truly begins.

**Not chosen.** Sending the entries in between would put a patient's earlier orders after later ones.

**Cost.** None.

**Test.** `TestAWidenedKafkaConsumerSaysWhereTheWholeLogBegins`.
