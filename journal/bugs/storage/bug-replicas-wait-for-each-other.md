# Two replicas waited for each other for good

**How it showed.** The independent check of the promises, in `outside/run 103 blackout`. After the power cuts the cluster was healthy,
but a replica served 59,454 entries of 61,727 and then stalled. That broke promises 34 and 46.

**Cause.** Two replicas of a group can work out different forwarding rotas for a period: one has just started, or asked before it had counted the period's last block.
Each then took the other for the forwarder of some packs, and held its request. A forwarder is passed over when it lags its mates, and with one mate there was none to lag.

**Fix.** A request that a mate has held for five seconds goes to another source, whatever the reason. The rotas can still differ.

**Test.** `TestTwoReplicasWithDifferentRotasDoNotWaitForEachOther` fails without the fix.

**Cost.** Those packs arrive five seconds late. When a whole group is over five seconds behind, its members ask other sources too.
