# The rehearsal: sixty hospitals in seven sites

**Problem.** No run had had the peak, seven sites, sixty hospitals, an archive and repeated replacements together. [`kestrel-lab rehearse`](../../docs/develop/bench.md#on-separate-machines) does.

All figures are measured, on 70 virtual machines: nine of four cores for the acceptors and spares, one of eight for the archive and the operator, and sixty
for the hospitals, of which the two busiest have eight cores and the rest four. The sites are 3 to 30 ms apart, and links have no cap. The load is 120,000 appends
a second of random payloads, from 10,000 writers. **Traffic goes through tunnels that use the machines' own cores.** An acceptor's process took 1.4 cores and its
machine about 3.1 of 4. The hosts had other tenants, who took from nothing to a fifth of a machine's time. Most rows are single runs.

## Ten minutes, with ten replacements

At `3824731`, with the leader and one more acceptor replaced each minute, and five hospitals' nodes restarted. All 69.6 million appends were acknowledged, and no answer was wrong.
**The run failed all the same, and missed every target.**

| | Target | Measured |
|---|---|---|
| Median wait | 80 ms | 122 |
| Worst second's p99, at each replacement | 150 for the median, 300 for all | 938, 594, 778, 1,663, 348, 371, 557, 373, 367, 369 |
| Worst window, at each replacement | 0.95 for the median, 0.90 for all | 0.78, 0.70, 0.80, 0.84, 0.83, 0.84, 0.79, 0.89, 0.85, 0.91. Of the 600 seconds, 57 were under 0.90 |
| Delivery | a p99 of 750 ms, and never 3 s | a median of 461 ms, a p99 of 3.1 s, and at worst 80 s |
| A leaver's release | 10 s | 3.3 to 15.4 s; over 10 twice |

Two hospitals' readers fell over a minute behind in the first three minutes, and so behind the archive's expiry. Those two then stopped their load, which was 5% of the whole, and
507,711 of their appends were never read back. Their machines were about 82% busy, as were others that kept up. We do not know the cause.

An earlier run, at `cceb777`, finished its ten replacements too, but we erased the hospitals' figures by mistake. In its second half the archive fell ever further behind, to 53 s, releases
grew from 4 s to 39, and nine replicas ended silent. So **on these machines there is no slack at the peak**: a replica or the archive that falls behind may stay behind.

The first version gave a median of 58 to 70 ms on such machines, and worst seconds of 280 to 540, but with no hospitals' nodes and no archive.

## What we changed, and what it gave

Temporary timers showed where a median append of 119 ms went: up to 12 ms waiting for its pack, about 40 until a majority held the pack, 24 to certify the
block, and the rest on the way to and from the leader and the home. We reckon that the network alone needs about 40 in all. The rest was queues on busy processors.

These runs lasted 22 to 70 s.

| Change | Median wait, ms | Worst second's p99 at each replacement, ms |
|---|---|---|
| At first | 121, 119 | 528, 340, 963 |
| Half as many packs and acknowledgements: 2,500 packs a second, not 5,000 | 94 | no replacements |
| And leavers hold packs until the switch is near | 97 | 377, 259, 330 |
| The same, after the index of keys and the limits on keys were added | 116 | 510, 371 |
| And a slow home's capacity comes back slowly | 118; and 179 on a worse host | 303, 301; and 586, 2,884, 1,942 |

- **Packs cost by the piece.** Each takes a signature check at four acceptors, and sixty makers made many small ones. A maker now paces itself at four packs in the time
  that an answer takes, where it was eight. That adds up to 12 ms of waiting, and saved more.
- **We had stopped using leavers as holders from the moment of the request**, so that the switch would need no new copies. But across sites the newcomers need a second to get the
  state, and for that second four acceptors took every byte. Leavers now carry their share until the last step before the switch.
- The last two rows' first runs were made one after the other. The worse run came earlier, when the hosts took 6 and 9% of two acceptors' time. We did not separate the host's part in it from the change's.

## Faults

One run of 170 s had these faults in turn, before the last change above. Of 20.4 million appends none was wrong or unanswered. The p99 was 150 to 200 ms between faults.

| Fault, on one acceptor unless it says otherwise | Worst second's p99, ms | Back under 300 ms, after the cause ended |
|---|---|---|
| a link of 50 MB/s for 10 s | 6,947 | 4 s |
| eight busy loops for 10 s | 4,292 | 2 s |
| a disk of 20 MiB/s for 10 s | 1,335 | 1 s |
| 2% of packets lost for 10 s | 222 | at once |
| cut off for 8 s | 1,196 | within 2 s |
| the archive cut off for 8 s | 2,916, after it was back | 15 s |
| the leader loses power for 3 s | 970 | 4 s |
| another loses power for 3 s | 770 | 2 s |

**A slow acceptor is worse than a dead one.** The median hardly moved, but the two busiest hospitals waited 4 s. They spread their packs over several homes, and one late pack
holds up all that its maker signed after it. The slow home did lower its capacity, but its queue emptied as soon as the makers left, and they came straight back.
It now remembers its queue for a few seconds. With the same thin link the worst second then fell to 1,876 ms, but the median of all rose from about 150 to 330, because five homes were too few on these machines.

**After the archive's outage, lateness made more bytes.** Its lag passed 10 s, and all acceptors began to gather every pack. That is paced by the spare link, and here the processors were the limit.
They now wait for 30 s, which only moves the edge.
Two nodes also reported for a few seconds that the archive had lost blocks. We think that those had expired, as they were set to after 30 s, but did not show it.

## Not tried

- **Hand the lead to a central acceptor.** With the leader in an edge site the median was 105 ms, and in a central one 82, within one run. The successor is chosen with no regard to distance.
- **Choose near holders.** A home takes the next three acceptors in the order of keys. Near ones would save about 10 ms by our sums, and load the central sites more.
- **Let a maker's packs be listed out of order** when they share no writer. That would confine a slow home's harm to the packs that went there.
