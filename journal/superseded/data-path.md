# The data path: straight to the acceptors, and ordered once a majority has it

All figures are measured, on nine four-core virtual machines and one of eight cores for the load, with random payloads, and runs of 8 to 16 s.
"Across sites" is seven sites with round trips of 5 to 40 ms. Most are single runs, on a noisy network: see the last section.

## Through the leader, or straight to the acceptors

The baseline (`200d9d4`) sends every payload through the leader: 720 MB/s at peak. `f2aec2a` removed that.

| Local network, two of seven replaced | p99, ms | Worst second, ms | Worst window |
|---|--:|--:|--:|
| through the leader, 60,000/s | 848 | 1,163 | 0.50 |
| straight, 60,000/s | 12 | 15 | 0.99 |
| through the leader, 120,000/s | 831 | 1,327 | 0.71 |
| straight, 120,000/s | 293 and 1,004 | 659 and 1,589 | 0.83 and 0.70 |
| straight, and clients leave a silent gateway after 60 ms, not 1 s | 56 and 24 | 137 and 32 | 0.95 and 0.98 |

We expected the leader to fail to carry the peak at all. It carried it, late. On one machine the two designs are level
(`git show 6dd3518:docs/reference/performance.md`), because loopback has no links to fill. The straight path has a second gain: a successor already
holds every batch that waits, so a handover resends nothing.

## When to order a batch

We built three ways.

1. **At once** (`f2aec2a`). An acceptor that lacks a batch asks the leader after 5 ms.
2. **Once a majority has it** (`e9134b1`). Acceptors say what has come, at most once a millisecond.
3. **At once, and the leader carries** the batches of a gateway that was lately late (`6bbebcc`, which removed 2).

| Local network, 15,000/s, and one gateway overloading a 420 Mbit/s link | The others' p50, ms | Their p99, ms |
|---|--:|--:|
| 1 | 7.6 | 20 |
| 2 | 8.8, 8.9 | 19, 22 |
| 3 | 7.8, 7.7 | 25, 14 |

That told them apart only by 2's extra millisecond, so we kept 3. **That was wrong.** Across sites at 120,000/s it collapsed in four
runs of five, with waits of 3.5 to 13 s. Counting bytes showed why: the leader was sending 190 to 360 MB/s of second copies. We had reasoned that a
batch has a shorter way to go than the proposal that names it. But the two travel on different connections, the batch's is the full one, and a
late batch is nearly always queued, not lost. Answering every request filled the leader's link, which made more batches late.

`a29e829` went back to 2, waits 50 ms before asking, and caps second copies at 16 MB/s, which is what the counts then showed. Waiting for a majority is the back-pressure
that 1 and 3 lack: a gateway's slow link delays only that gateway. It costs about a millisecond locally, and up to half a round trip across sites.
Those two limits proved [too tight](slowest-appends.md#across-sites).

## Where writers go when their gateway leaves

Clients chose the least used gateway, which during a replacement is the newcomer. Its connections had never carried anything.

| Across sites, worst second in ms | 20,000/s | 120,000/s |
|---|--:|--:|
| to the newcomer | 541 | 1,024 and 4,588 |
| to a node that was there before (`b9a1375`) | 148 | 340, 258 and 561 |

That was [later reversed](busy-links.md#where-a-leavers-writers-go-and-when): the fault was in moving too early.

## What was the network, and not us

Two controls used bare TCP between the same machines, at about the same volume and with no Kestrel. Locally, pairs of machines stalled for 50 to
1,000 ms, some 25 to 50 times in 14 s. Across sites, connections took 0.3 to 3.3 s to reach their rate from idle. So runs across sites are
warmed up first, and clients leave a silent gateway quickly.

Tried, and dropped: a 20 ms floor on TCP's retransmission timer (the stalls were as long), and CUBIC in place of BBR (worst seconds of
2.4 to 3.7 s from cold, against 1.6 and 4.0).
