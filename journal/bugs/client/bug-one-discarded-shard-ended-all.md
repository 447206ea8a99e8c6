# One stuck shard ended every instance, once its entry was discarded

**Found by** an independent check of the connectors (U02, and U06 in Python).

**How it showed.** After a restart every instance exited, and no `--skip` helped.

**Cause.** The shared reader went back to the stuck shard's place, and its error ended the instance.

**Fix.** The reader goes on after the discarded entries. Each shard whose place is before them waits there, and shows as waiting, until `--skip POSITION-discarded`. The instance exits only if no shard could go on.

**Cost.** Python has no skip, so a Go instance must pass such entries.

**Test.** `TestAShardWhoseEntriesAreDiscardedHoldsUpNoOther`, `test_a_discarded_waiting_entry_holds_up_only_its_shard`.
