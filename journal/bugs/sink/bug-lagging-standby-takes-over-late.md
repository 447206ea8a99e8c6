# A standby that lagged took over late

**Found by** an independent check of the connectors, by reading. It was shown only on a log in memory, with a virtual clock.

**How it showed.** The holder delivered a burst of 2,000 orders, saved its place, and died. The standby read 100 entries a second. The next order waited 17.7 s, where promise 65 allows 5.

**Cause.** An idle holder writes nothing, so only work left undone shows its death. The standby sought that work with its one reader, which was still among the entries that the holder had delivered.

**Fix.** Three rules, in Go and Python. None is enough alone.

| Rule | What it gives |
|---|---|
| An instance with peers looks the record up each second | It learns the holders' places and the log's end without its reader |
| The reader skips what every shard has delivered | A standby is never far behind the holder's place, so it sees new work and can deliver it at once |
| A reader that is over 64 entries behind takes every holder to have work | An instance that holds shards too cannot skip. A live holder now has to write, and a dead one is removed |

**Not chosen.** A second reader, from the other instances' places, would share a link that is already too slow. So an instance that lags on its own shards takes a dead one's in time, and delivers them only once it has caught up.

**Cost.** A lookup a second for each Go instance that has a peer, where an idle one made one in 5 s. Python's lookups each cost a block, so it polls only while its reader moves or is behind.
While a peer lags, an idle holder writes about every 2 s. The records are unchanged, so instances of 55d34d04 run beside these.

**Test.** `TestAStandbyThatLagsTakesOverInTime`, `TestAnInstanceThatLagsOnItsOwnShardTakesOverInTime`, `TestSlowReadersOfAnIdleLogWriteNothing`, and Python's `StandbyTest`.
