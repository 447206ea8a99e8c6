# A consumer that was stopping could panic, or pass shards to and fro

**Found by** an independent check of the consumers' fixes (J01, J02). No release had either.

**How it showed.** A refused entry's retry succeeded during a stop, and the instance panicked. Two instances that stopped together wrote 1,900 records in 20 s, while shards waited beside a sound third.

**Cause.** A key that had caught up stayed among the waiting ones, with no entry, until the next delivery. A stopping instance gave a shard to whichever had fewest, which was the other that was stopping.

**Fix.** A place leaves such a key out. An instance passes over one that has given the shard back sooner than a sound one would.

**Failed.** To give it to each only once left it waiting, since a sound instance frees its surplus in the end.

**Tests.** `TestAPlaceIsSavedOnceAWaitingKeysLastEntryIsDelivered`, `TestTwoStoppingInstancesPassAShardOnToAThird`.
