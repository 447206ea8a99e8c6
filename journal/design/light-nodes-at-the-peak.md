# Sixty light nodes at the peak

**Five replicas of eight cores feed sixty light nodes, in the one run that was made. Five of four cores still do not.** A source needs each pack's body, and on four cores the replicas' bodies come seconds late.

## Nobody was given too much

[The first run](where-the-time-goes.md#sixty-light-nodes) fell a minute behind, and its judge counted 13,281 cases as wrong. An independent check recounted the saved accounts with a script of its own.

- A leak shows at the reader itself, which requires that each entry is on one of its patients, after its own first, and in order. None of the sixty found one.
- The judge learns a hospital's writes from that hospital's reader, and 48 ended early. All 13,281 were a surplus whose mean position lies beyond where the first of those had stopped. None was a shortfall. 40,216 cases were exact, and 4,334 unknown.
- On all 535 keys where whole readers could be compared, they agreed in count and sum, on 347 about a surplus.

The judge now calls such a surplus unchecked, which fails a run too. A shortfall is still wrong, as is a surplus that no short reader could explain. Three more failed runs had 0 wrong.

## The questions for separate machines

The fault is one of many streams at one source at the full rate, so neither one machine nor sixteen hospitals could show it. Each question was written down before its cluster was started.

1. Do five replicas feed sixty once each opens a pack only once, and if not, what do their streams wait for?
2. Do wide pages mend that, and how much of what is left comes from replicas of four cores?
3. Do four cores pass if no source sheds a stream, and a light node keeps its own packs longer?

Each run is 110 s of 120,000 a second, with two replacements and two shams, and stores that expire entries after 40 s. The builds also logged slow pages and moves. Only C and D shared hosts, which differ enough to hide a small gain.

| Run | Build | A replica's cores | Delivery: median; p99 | Readers that ended short | An append's median, ms |
|---|---|--:|--:|--:|--:|
| A | before | 4 | 819 ms; 41 s | 48 | 83 |
| B | `f2c16062`: excerpts, and shedding from 0.5 s | 4 | 332 ms; 36 s | 28 | 92 |
| C | `56ae0e79`: wide pages too, shedding from 2 s, and the limit on gains | 4 | 277 ms; 36 s | 11 | 80 |
| D | the same | **8** | **174 ms; 1.04 s** | **0** | 60 |
| E | C with no shedding, and 256 MiB of own packs | 4 | 2.8 s; 44 s | 53 | 97 |

| Run D, beside two runs with scoped replicas | Scoped | Light | Goal |
|---|--:|--:|--:|
| The hospital with 0.7% of the traffic: its node's cores | 0.79, 0.86 | 0.29; its neighbours' median is 0.35 | 0.2 |
| … its machine's MB/s in | 8.4, 8.8 | 0.95 | 0.5 |
| All nodes' cores | 73, 76 | 51 | |
| All machines' cores, with tunnels, but not the load or the buckets | 108, 110 | 75 | 55 |
| Delivery's p99 | 0.43, 4.3 s | 1.04 s | 350 ms |

## What a source spends, and what was changed

A hospital is owed some 500 of others' entries a second, each from a pack of its own. Twelve need nearly every pack between them, so the least is to hash the log once: 0.08 cores on these machines. The prototype took 0.18 in all.
In D a source's twelve feeds took 0.32, of which 0.14 opened packs and 0.05 looked for bodies.

**Excerpts.** Opened packs were kept for a quarter of a second of the peak, so streams that drifted apart each hashed the log. Now the first to open a pack keeps its shared entries, with their paths, for all. `BenchmarkTwelveFeeds` has that by itself, three times:

| Cores, for twelve streams | Before | With excerpts |
|---|--:|--:|
| in step | 0.21 to 0.27 | 0.28 to 0.29 |
| each 100 ms behind the last | 0.82 to 0.91 | 0.28 to 0.31 |
| each 300 ms behind | 0.83 to 0.86 | 0.28 to 0.30 |

To read a whole block for all hospitals at once would be simpler. But a pack that is late would then hold up hospitals that are owed nothing of it.

**Wide pages.** In B a slow page had 60 ms of the log and took 200 ms, nearly all in reading entries. So a stream at a source that lacked bodies could only lose ground. A page now has a whole span, which is 250 ms, and asks for its bodies together. B against C is its only measure.

**Shedding.** A source ends a stream that is 2 to 10 s behind and losing, if the time goes in making pages. The light node cannot tell that from a thin link of its own, and waits up to 32 s to move. It never acted in D. E was worse without it, but on other hosts, so its gain is not shown.

## Wrong guesses

- **That the sources lacked processor time for feeds.** The first profile gave them 0.26 cores of four. The streams were waiting.
- **That a wide page would be a second.** The store ends a span at 32 MiB of entries.
- **That acceptors are idle sources.** They lack two packs in seven. In C a stream that reached one 10 s behind fell further behind.
- **That moves were the harm.** That was run E.
- **That the pace of pushes matters.** Four fifths of a source's work is for entries. Ten pushes a second would only add to delivery, so that was not built.

## What stands in the way

**A feed waits for a whole pack to get one entry of it.** In D, 99% of the time of pages over 150 ms went in reading entries, and that sets the p99.
Replicas pass bodies to each other, so one starved replica makes them all late. On four cores the node and its tunnels take 70 to 80%, so a backlog drains slowly. Scoped replicas never met this, since they ask origins for single entries.
[The next design](what-a-feed-waits-for.md) is for a source to do likewise: to ask a holder for the shared entries of any pack that is late, with their paths. That is about a tenth of the bytes.

Three things then make a lag grow by itself:

- A light node shows readers nothing until it reaches its list's root, and a move begins a list to a newer one.
- The busiest hospital's node forgets its own packs after two seconds, and must then be sent 30 MB/s.
- Beyond 10 s only four streams of a source have wide pages, and none has excerpts.

## Where the time goes, in run D

Of 37495 sampled appends, 37455 were followed. The median is 58.7 ms, and the p99 123.5.
The limit is 17.3 ms for these hops, and 9.9 for any protocol, with a sync of 0.76.

| An append, ms | Typical | Slowest 1% |
|---|--:|--:|
| waiting to be packed | 9.0 | 22.0 |
| sent to holders | 10.6 | 31.4 |
| holders' sync | 3.2 | 3.4 |
| word to the leader | 9.0 | 11.0 |
| listing | 4.7 | 6.6 |
| sent to voters | 8.4 | 12.8 |
| votes' sync | 1.4 | 1.0 |
| certificate | 4.1 | 3.8 |
| proof | 5.1 | 12.2 |
| client's check | 3.2 | 50.2 |
| **all** | 58.8 | 154.4 |

| The slowest 1% lost most in | At | Which was | Share |
|---|---|---|--:|
| client's check | other hospital | slower machine | 63% |
| waiting to be packed | other hospital | slower machine | 12% |
| sent to holders | other hospital | slower machine | 11% |
| sent to voters | acceptor or spare | waiting for others | 8% |
| listing | acceptor or spare | waiting for others | 5% |

| A replacement, ms from the request | Machines | Half | 90% | Last | Last, at worst | The last was most often |
|---|--:|--:|--:|--:|--:|---|
| nodes know of the request | 14 | 70 | 422 | 647 | 647 | acceptor or spare, waiting for others (2) |
| seats are in the new round | 9 | 915 | 920 | 920 | 920 | acceptor or spare, waiting for others (2) |
| hospitals have a receipt from it | 60 | 981 | 1067 | 1174 | 1174 | other hospital, slower machine (1) |
| nodes have followed into it | 14 | 917 | 973 | 984 | 984 | replica, slower machine (1) |
| nodes know of both releases | 12 | 3684 | 3703 | 3704 | 3704 | replica, waiting for others (2) |

| Machines, % | | Node | Load or bucket | Network | Stolen | Idle | Waits for a processor | For the disk | In; out, MB/s |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| acceptor or spare | 9 | 22 | 0 | 17 | 4 | 56 | 19 | 5 | 102; 41 |
| archive | 2 | 0 | 9 | 12 | 3 | 76 | 6 | 0 | 150; 159 |
| busiest hospital | 1 | 14 | 10 | 3 | 0 | 72 | 7 | 3 | 2; 150 |
| median hospital | 1 | 8 | 7 | 0 | 0 | 85 | 7 | 3 | 1; 5 |
| other hospital | 58 | 10 | 9 | 1 | 7 | 73 | 11 | 5 | 1; 10 |
| replica | 5 | 27 | 0 | 18 | 10 | 45 | 20 | 6 | 179; 162 |

Hospitals' hosts took half of some machine in every slot, and those machines are the appends' tail.
