# The real queue on a hospital's link

## The problem

With sixty hospitals, [the busiest had 86% of the slowest 1%](where-the-time-goes.md), and lost most of that time in sending its five copies while its host took three of its eight cores.
A packer already sent [one copy when five did not fit](the-last-milliseconds.md#one-copy-when-five-do-not-fit). But it judged that by the rate that it was told. A link that carried less kept a standing queue,
until the unanswered copies would take 150 ms at the stated rate. With the link capped at half of that rate, a pack's flight stayed at 350 ms, where it is 50.

The age of unanswered packs would be the wrong sign: an election also makes them old, just when a single copy may go to a dead acceptor.
So the packer asks the kernel how much each connection has yet to have acknowledged. From that it knows which pack has not arrived, and for how long beyond the round trip. Only Linux says; elsewhere the old rules stand alone.

## The trial

Four rules took turns of 6 s in one run of sixteen hospitals at the peak (`e80c889f`). The first 2 s of each turn are left out, which leaves 12 to 16 seconds for each figure.
The host took about 2.4 of the busiest hospital's eight cores in the first half. In the second it took 1.7, and the link was capped at 150 MB/s, where five copies need 205.

| The busiest hospital, ms | Starved: a second's p99, median; worst | Mean wait at its node | Capped: p99, median; worst | Mean wait |
|---|--:|--:|--:|--:|
| as before | 182; 286 | 77 | 582; 786 | 393 |
| one copy while most holders have a queue of 25 ms | 168; 335 | 77 | 172; 258 | 94 |
| … and that copy avoids the queues | 145; 417 | 71 | 182; 241 | 89 |
| **… and two holders with 10 ms are enough** | 145; 200 | 66 | 137; 229 | 73 |

The smaller hospitals' p99 was 79 to 81 ms under every rule. The gain on the capped link is clear. That on the starved host is small beside the spread of its seconds.

## A single copy has no spare

At 1.5 times the peak the budget alone makes nearly half of the busiest hospital's packs single. In one such run two acceptors each lost four of their eight cores, and that hospital fell 4.5 s behind, and took 28 s to catch up.
Its packs waited at the leader for earlier ones, and nine expired. Its client then left the node and signed for itself for 6 s. By reading, those earlier packs were with a starved forwarder:
a laggard was tried again after a second, which is free only for a pack that has a copy to spare. The new rule may have made that run worse, by making more packs single.

A holder that has lagged is now not given an only copy for 5 s, unless fewer than three would be left. **Its gain is not shown.** The trial, in turns as above, met no starved acceptor:

| At 180,000 a second | A second's p99, median; worst | Mean wait |
|---|--:|--:|
| as before | 139; 868 | 97 |
| with the real queue | 129; 184 | 71 |
| … and the 5 s | 141; 1,376 | 124 |

The 868 and the 1,376 were in the run's first ten seconds, which are slow under every rule. Sending a late single copy to a second forwarder has not been tried.
