# A standby kept a listener's only connection

**Found by** an independent check of the connectors (U01).

**How it showed.** After a pause of 6 s the other bridge took over, and the listener never heard it.

**Cause.** A bridge hung up only when it ended.

**Fix.** It hangs up when it has closed its last shard's sink.

**Cost.** None.

**Test.** `TestABridgeWithNoShardHangsUp`.
