# An instance that could not reach its sink kept its shards

**Found by** a review of the consumers (K105).

**How it showed.** Its patients' orders waited for good, though a standby could deliver them.

**Cause.** Only silence in the log moved a shard.

**Fix.** A worker whose sink has failed for 5 s gives its shard to another instance, by the rules that a stopping one uses. The shard comes back when shards are shared out, and goes again. It stays if the log has discarded its first entry.

**Left.** Nothing is delivered while an append and a lookup outlast the lease of 2.5 s (`TestKnownBugAConsumerDeliversNothingWhileAppendsAreSlow`). A longer lease would break the failover within 5 s.

**Cost.** Orders of such shards wait up to about 10 s. If every sink is down, shards move now and then, and their backlogs are read again.

**Test.** `TestAnInstanceThatCannotReachItsSinkHoldsUpNoShard`, `TestShardsSeldomMoveWhileNoInstanceReachesTheSink`.
