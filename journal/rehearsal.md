# The rehearsal: sixty hospitals in seven sites

**Problem.** No run had had the peak, seven sites, sixty hospitals, an archive and repeated replacements together. [`kestrel-lab rehearse`](../docs/bench.md#on-separate-machines) does.

All figures are measured, on 70 virtual machines: nine of four cores for the acceptors and spares, one of eight for the archive and the operator, and sixty
for the hospitals, of which the two busiest have eight cores and the rest four. The sites are 3 to 30 ms apart, and links have no cap. The load is 120,000 appends
a second of random payloads, from 10,000 writers. **Traffic goes through tunnels that use the machines' own cores.** An acceptor's process took 1.4 cores and its
machine about 3.1 of 4. The hosts had other tenants, who took from nothing to a fifth of a machine's time. Most rows are single runs.

TENMINUTES

## What we changed, and what it gave

Temporary timers showed where a median append of 119 ms went: up to 12 ms waiting for its pack, about 40 until a majority held the pack, 24 to certify the
block, and the rest on the way to and from the leader and the home. We reckon that the network alone needs about 40 in all. The rest was queues on busy processors.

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
