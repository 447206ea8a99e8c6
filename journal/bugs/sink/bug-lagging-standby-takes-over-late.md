# A standby that lags takes over late

**Found by** an independent check of the connectors, by reading. It is open, and was shown only on a log in memory, with a virtual clock.

**How it shows.** The holder delivers a burst of 2,000 orders, saves its place, and dies. The standby reads 100 entries a second. The next order waits 17.7 s, where promise 65 allows 5. After a burst of 10 it waits under 5 s. Nothing is lost: the standby takes over once it has caught up.

**Cause.** An idle holder writes nothing, so only work left undone shows its death. The standby finds that work with its one reader, which is still among the entries that the holder has delivered.

**What a fix needs.** The options were only reasoned through.

| Option | Why it is not enough, or not small |
|---|---|
| Suspect a silent holder whenever the reader lags | The shard would change hands sooner, and the order would still wait for that reader |
| Move the reader on to the record's first place | A lagging instance finds records only by its poll, every 5 s. And with several shards it holds some, so the first place is its own |
| A second reader, from the other instances' places | It looks sound, and is a new mechanism in Go and Python. It would share a link that is already too slow |

**Test.** `TestKnownBugAStandbyThatLagsTakesOverLate`.
