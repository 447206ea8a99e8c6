# The peak on seventy machines, again

Sixty hospitals that each take the whole log need about 200 cores, and the beds have no tunnels, stolen processors or real disks. So these questions went to separate machines.

1. With protocol 7, how far is the rehearsal from the yardstick, and where do its slowest appends wait? Does the archive keep up?
2. Which timers and choices shorten the wait there, and what does each cost?
3. Would a client's sync be quicker if it overwrote ready space?
4. What does a scoped hospital take, at the peak and at twice that? Which way of putting a node's own appends first helps?
5. What do all the changes give together, three times, alternately with the yardstick? And with four-core acceptors, or one hospital on half of its cores?

The machines are those of [method A](../superseded/figures-of-earlier-builds.md#methods). Each set of them was on other hosts, so **compare only within a set**.
Other tenants took from nothing to 4.5 of an acceptor's eight cores, and up to 2.5 of a hospital's four. Times are in ms, and each row is one run.

## Where the wait goes

| Set | Build | Median | Worst second at each replacement | Windows | Fresh p99 | Longest delivery | Archive's lag |
|---|---|--:|---|---|--:|--:|--:|
| 1 | yardstick, 60 s | 51 | 109, 84 | 0.95, 0.97 | | 1,856 | |
| 1 | `5613b0a3`, 100 s | 81 | 224, 164, **1,262**, 283, 221 | 0.89 to 0.96 | 518 | 3,457 | 4.4 s |
| 1 | … traced, 60 s | 73 | 147, 134, 138 | 0.96 to 0.97 | 451 | 2,425 | 3.1 s |
| 2 | yardstick, 45 s | 59 | 156, 120 | 0.96 | | 2,112 | |
| 2 | the drawn trials, 260 s | 102 | 253 to **7,668** | 0.76 to 0.94 | 668 | **60,555** | **24 s** |
| 2 | with [shedding](shedding.md) and [hurried reads](fresh-reads.md), 100 s | 98 | 218, 430, 1,004, 795, 356 | 0.83 to 0.93 | 549 | 5,079 | 5.2 s |
| 3 | yardstick, 45 s | 69 | 162, 198 | 0.84, 0.93 | | 25,600 | |
| 3 | and a paced archive, and bursts, 100 s; one hospital's results are missing | 107 | **5,833**, 449, **5,046**, 307, 229 | 0.81 to 0.97 | 676 | 12,059 | 7.2 s |

No answer was wrong. In the run of 260 s, readers fell behind the archive's expiry, so 115,000 appends went unchecked.

| Mean time, in the traced run | Yardstick | Kestrel | … its slowest 1% of packs |
|---|--:|--:|--:|
| until the pack is signed | 7.7 | 7.7 | 12 |
| until the leader knows of four holders | 18.2 | 26.9 | 70 |
| until it is proposed | 2.3 | 6.5 | 33 |
| until it is certified | 12.4 | 16.9 | 24 |
| until the packer has the proof | about 10 | 9.2 | 19 |
| between the client and its node, both ways | it has no clients | about 9 | |

The last two rows' "about" is what the other rows leave of the whole.

## Ten settings, drawn afresh each second

Two runs on these hosts differ by more than most changes gain. So in `80f7867b` every machine drew each setting's level from the clock, and a regression over 220 seconds gave each one's effect by itself.
The standard error of a median is 1.2 to 2.1 ms, and that of a machine's load 0.01 to 0.04 cores.

| Level | Median | An acceptor's machine, cores | A hospital's |
|---|--:|--:|--:|
| a block every 7 ms; every 4.5, in place of 10 | −0.1; −0.3 | −0.02; +0.08 | |
| holders tell the leader at once; and the rest half as often | −1.8; −1.1 | −0.02; 0 | |
| six copies of a small pack; seven | +1.1; 0 | +0.11; +0.22 | |
| the nearest holders; with the leader among them | +0.7; −0.8 | 0; +0.07 | |
| no watcher | +1.9 | −0.03 | |
| no budget for copies | −1.7 | +0.03 | |
| packs twice as often; half as often | **+3.6**; +1.5 | +0.14; −0.11 | |
| the client does not sync, which must never ship | **−5.2** | | |
| the client's requests 0.5 ms apart, and not 2.5 | −0.4 | | |
| a hospital runs 4 goroutines at once; 3, in place of 8 | +0.7; **+4.6** | | **−0.11**; −0.19 |
| an acceptor runs 4; 3 | +1.8; **+4.5** | −0.04; −0.19 | |

**We expected the timers and the near holders to give 8 ms between them, as on the virtual bed. They gave nothing that could be told from noise.** What a shorter timer saves, the further work loses in queues.
The hospital's four processors were kept at first, and then given up for [low-priority threads](classes-of-work.md). The rest of the effort went to processor time.

On two idle machines of that kind, an append with its sync took 1.1 to 2.1 ms, and an overwrite 0.5 to 0.9. So most of the client's 5 ms is waiting for a processor.
Ready space would also put padding in evidence bundles, where an audit of a live folder could take a half-written record for damage. It was not built.

## The tail is the busiest hospital

It sends a fifth of the appends, so any bad second of its own is the log's p99. It had three causes.

- **Its bursts fell back to one copy.** Its five copies take 141 MB/s of a budget of 180, which allowed a queue of 25 ms. Each second's burst overran that. The single copy went to each holder in turn, the slow ones too,
  and every later pack waited for it. A burst may now spend half a second of saved budget, and a single copy goes to a holder that has not lagged. That this caused the 1,262 is reasoned, and was not traced.
- **Others fell back on it.** It has eight cores, so it answered promptly, and took over from forwarders and parents that shed. In set 3 it sent 272 MB/s of its link's 300. A heavy writer now sheds too.
- **It took its turn at the archive.**

## Reading a lot back

A lot is 1.35 GB at the peak. Its reader took it as fast as it could, for about nine seconds, and 22 such plateaus show in one run's load. During most of them that hospital's p99 rose by a third or more, and in the worst from 131 to 395.

| Cure | |
|---|---|
| smaller lots | an acceptor must know whose word to believe, long after it has forgotten where segments were cut ([the rota](read-back-for-all.md)) |
| the background rate | on a nearly full link that is 4 MiB/s, and 32 archivers would fall behind |
| **48 MiB/s each, while 16 others are ready and the lag is under 10 s** | chosen. A pressed node then also leaves its turns to the rest. A drop waits about 30 s for its check, and not 10 |

Its gain by itself was not measured.

## Twice the peak

With scoped hospitals and five full replicas, the archive took in 164 MB/s of 270, and disks of 8 GB were full in 35 s. The archivers worked at most 96 segments ahead, which is three seconds at that rate, and one slow turn takes longer.
With 256, and five uploads each, it took in 192. The next limit was the lab's own bucket, which hashed every object under one lock.
With that mended it took in 231, and its lag still reached 19 s. The first release did not end, and the second and third busiest hospitals waited for seconds. One acceptor had lost 4.8 of its cores.
The bucket's expiry of 25 s was also shorter than a paced check takes, so nodes reported lost blocks. **Twice the peak is not shown.** Another run was spoilt, because the bucket's port was still held by the run before.

Acceptors then spent a third of their time on taking packs, and 13% on scoped nodes' calls for entries. Most of that was hashing packs again, for their paths. Keeping the tree from the pack's check was not tried.

## All the changes together

These are of `cc88fda7`, in this order, on one set of machines, for 100 s each.

| Run | Median | Worst second at each replacement | Windows | Delivery's p99 | Cores taken from the busiest hospital |
|---|--:|---|---|--:|--:|
| Kestrel | 100 | 430, 225, **7,143**, **1,368**, 281 | 0.82 to 0.91 | 9,568 | 2.5 |
| yardstick | 77 | **3,680**, 288, 134, 166 | 0.39 to 0.97 | 10,880 | |
| Kestrel | 118 | 385, 367, 399, 322, 324 | 0.86 to 0.94 | 12,517 | 1.7 |
| yardstick | 84 | 206, 178, 176, 244 | 0.89 to 0.94 | 11,520 | |
| Kestrel | 100 | 274, 293, 224, 358, 283 | 0.85 to 0.96 | 6,652 | 2.0 |
| yardstick | 64 | 172, 154, 264, 138 | 0.96 to 0.97 | 13,184 | |
| scoped | 81 | 614, 162, 412, 242, 438 | 0.87 to 0.96 | 713 | 2.2 |
| four-core acceptors, 60 s | 136 | 418, 373, 522 | 0.82 to 0.90 | 9,306 | 1.7 |

The median is 1.3 to 1.6 times the yardstick's, so **it has not improved** on `0161e2d`'s 1.4. The median replacement's worst second is 1.8 times the yardstick's, where it was 4.2.
But these hosts doubled the yardstick's own, and ours is 324 against 344, so that gain is not shown on quiet ones.
In the seconds around the 7,143, the busiest hospital had lost 4.0 to 4.8 of its eight cores, and it needs 3.8. The third run also had a second of 2,392, away from any replacement.

Earlier runs' missing hospitals were our own fault: loads were stopped 13 s after their end, and may take 20 s to drain.
