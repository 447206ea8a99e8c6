# One waiting entry far back held up every shard after a failover

**Found by** an independent check of the consumers (C09).

**How it showed.** An entry waited while the log grew by 300 MB. After a kill, the standby delivered nothing for 34 s, even in its own shards.

**Cause.** As for [a discarded entry](bug-discarded-waiting-entry.md): the one reader went back, and read everything again.

**Fix.** The shard first reads the waiting positions, which tells it the keys. Its other keys then go on, while one pass fetches the rest for all shards.
The first fix made a read for each key. An independent check of it (A02) had 600 keys wait 48 to 90 s, where they had waited 3.

**Cost.** As there.

**Test.** `TestAWaitingEntryFarBackHoldsUpNoOtherKey`, `TestManyWaitingKeysAreReadInFewPasses`.
