# Which acceptor a replica's appends go to

**The problem.** A gateway sends all that it takes to six other acceptors. Each replica picked its acceptor at random, and with 60 hospitals at 120,000/s
the busiest sent six times what the least busy did. After a replacement the leavers' replicas picked again, and stayed where they fell.

These figures are computed, not measured: the medians of 5,000 orders of admission, for 60 replicas and 7 acceptors. Each cell has the busiest
acceptor's load over the least busy one's, and then over the mean.

| | Equal hospitals | Three groups of 20, as in [the runs](relay.md#the-last-figures-of-this-relay) | Hospital n is 1/n as busy as the first |
|---|--:|--:|--:|
| At random | 2.6, 1.52 | 3.8, 1.67 | 7.3, 2.22 |
| **Dealt out in order of admission** | 1.1, 1.05 | 2.4, 1.49 | 5.1, 2.13 |

So the deal evens out the number of replicas, and **not the load of very unequal hospitals**. In the last column one hospital alone is 1.5 times the mean.

Only reasoned about:

- **By a hash of the keys.** As stable, but as uneven as chance.
- **By each acceptor's delay.** [A hint of that kind](slowest-appends.md#across-sites) made the cluster collapse.
- **By bytes.** Every acceptor sees every gateway's batches, so the busiest could hand one stream a second to the least busy. That is the next thing
  to try. It is a feedback loop, like the hint, and should not go in without runs on many machines.

**After a replacement.** The roster lists a newcomer where its leaver was, so no other replica's home changes. The leaver's streams go to the other acceptors
first, because the newcomer is still catching up. Ten seconds later each asks its home for a fresh head, and moves there if that comes within a second.
The same brings streams back to an acceptor that has restarted. A move resends nothing: the old leg answers what it has, and later entries take the new one.

A gateway-only node has no roster, and goes by its key. A node that passes on only single calls stays where it is until that acceptor fails or leaves.

## The stall in the tenth second

Two runs with 1,000 replicas had appends wait 0.66 and 1.2 s in their tenth second. **The cause was not found.** Of about 25 runs with 16 to 300 nodes on eight
shared cores, two had long waits that began in the tenth second, one in the thirteenth, and the others none that stood out. Reading the code found no timer of 10 s that could then have held up an append.
Three things do begin at about that time, at many replicas at once, and compete for a machine that they share: the return to parents that were left when the load began;
the first scrub of a log that grows; and a cache that was filling at 10 MB/s, [which now stops at 3 s](replica-memory.md). None was shown to be it.
