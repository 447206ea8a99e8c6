# A Kafka shard could hang for good once its broker had gone away

**Found by** the control run of P14, after the fixes to this sink.

**How it showed.** The broker came back, and the shard delivered nothing and logged nothing. Its goroutine waited in `ProduceSync`. An earlier check had once seen an instance that did not exit, which may have been this.

**Cause.** At its timeout the sink cancelled the client's context. That does not always fail a record that waits for a retry.

**Fix.** The timeout closes the client too.

**Cost.** None.

**Test.** `TestKafkaGivesUpADeliveryWhenItsTimeEnds`.
