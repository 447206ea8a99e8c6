# Thirty replacements and thirty shams, with sixty hospitals

## The questions

Each was written down before its cluster was started. Sixty hospitals with their clients, nine seats, five sources and two stores need over 100 busy cores,
and [eight hospitals already fill one machine](the-usual-run-sealed.md). So only separate machines can answer these:

1. With sixty light nodes, a sealed archive in two stores and the pharmacies' checks, at 120,000 appends a second: can thirty replacements be told from thirty shams, and where does the time go?
2. Do two newcomers copy 5 GB at the peak within the floor, and how long would 1 TB take?
3. What do etcd's writers feel on the same machines, with the same delays and replacements, at a rate that both carry?
4. With sixty hospitals, what does the loss of the leader's site cost the others, and does the log hold 1.5 times the peak through a replacement?

The slots are 20 s long, after a warm-up of 30 s. [The rule for a noisy slot](../../docs/reference/performance.md#telling-a-replacement-from-noise) is the one in the code, unchanged, and every slot will be published.
A short run comes first, to see whether light nodes carry the load. It is reported too.

## The runs

The build is `ce42eb32`, on one set of 76 machines in [seven sites](two-stores-on-machines.md#the-runs). Nine seats, two stores, five full replicas and the two busiest hospitals have eight cores, and the other hospitals four.
Every plan has `--scoped --light --sealed --restart-every 0 --link 300MiB`. The hosts took 12% of the processors in run C, and in each of its seconds a third or more of some watched machine. So **every slot was noisy.**
No append was lost, wrong or unchecked in A, B or C.

| Run | Seconds | Checks a second | Slots | Median; p99, ms | Delivery's p99 | What happened |
|---|--:|--:|---|--:|--:|---|
| A | 100 | 300 | 2 and 2, of 20 s | 73; 1,770 | 10.9 s | The busiest hospital lost 60 to 80% of its cores at the start. Its feed was 19 s behind, and took 55 s to catch up |
| B | 630 | 300 | 15 and 15, of 20 s | 75; 1,065 | 1.4 s | **It failed:** from 132 s on, most checks had no answer. One release outlasted its slot, so the next had no spares |
| C | 990 | none | 30 and 30, of 16 s | 61; 209 | 0.49 s | All 118.8 million were acknowledged, and all thirty replacements ended |

B was to be the first of two halves. The second was stopped after some 15 s, once B's report was read, and C took its place. C's slots were cut to 16 s before it began, to leave time for the other questions.

### Why the checks failed in B

The lab's stores are in memory, and deleted entries and outlines after 100 s. A newcomer builds its index backwards from the archive, and so could no longer reach the log's start: one stopped at the log's 81st second.
Lookups then said, rightly, that the history was known only from some position, and the load counts that as a failure. So **the lab cannot run checks for longer than its stores keep entries**, which was our wrong guess: we took `--stay` for the bound.

Not all of it is the lab's. Acceptors searched the archive for lookups, and their nodes rose from 2.5 cores to over 4, while one store sent up to 615 MB/s. That probably made the worst seconds of 2 to 4 s, since the busiest hospital's host then took little.
And a newcomer's index went back by only about one second of the log in each second. Whether the checks hold through many replacements, with an archive that keeps everything, is **not shown**.

In A all 30,000 checks were answered: the median was 250 ms, and the slots' p99 6,029, 573, 553 and 950. In B's first five slots it was 440, 823, 786, 836 and 860.

## Where the time goes, in run C

Of 448,771 sampled appends, 448,578 were followed. The median is 60.8 ms, and the p99 205. [The limit](where-the-time-goes.md#the-table) is 17.1 ms for these hops, and 9.5 for any protocol, with a sync of 0.51. So the median is **3.6 times its limit**.

| An append, ms | Typical | Slowest 1% |
|---|--:|--:|
| waiting to be packed | 9.5 | 92.2 |
| sent to holders | 11.1 | 75.2 |
| holders' sync | 2.8 | 3.6 |
| word to the leader | 9.3 | 13.5 |
| listing | 4.9 | 17.7 |
| sent to voters | 8.9 | 11.4 |
| votes' sync | 1.0 | 1.2 |
| certificate | 3.6 | 3.8 |
| proof | 6.2 | 31.9 |
| client's check | 3.5 | 128.9 |
| **all** | 60.8 | 379.3 |

| The slowest 1% lost most in | At | Which was | Share |
|---|---|---|--:|
| client's check | other hospital | slower machine | 36% |
| client's check | busiest hospital | slower machine | 19% |
| waiting to be packed | busiest hospital | slower machine | 18% |
| sent to holders | busiest hospital | slower machine | 9% |
| waiting to be packed | other hospital | slower machine | 6% |
| sent to holders | other hospital | slower machine | 4% |
| proof | other hospital | slower machine | 2% |
| listing | acceptor or spare | slower machine | 2% |
| word to the leader | acceptor or spare | slower machine | 1% |
| client's check | other hospital | waiting for others | 1% |

| A replacement, ms from the request | Machines | Half | 90% | Last | Last, at worst | The last was most often |
|---|--:|--:|--:|--:|--:|---|
| nodes know of the request | 14 | 63 | 480 | 735 | 1336 | acceptor or spare, slower machine (14) |
| seats are in the new round | 9 | 1035 | 1135 | 1135 | 1881 | acceptor or spare, slower machine (17) |
| hospitals have a receipt from it | 60 | 1079 | 1167 | 1307 | 2209 | other hospital, slower machine (24) |
| nodes have followed into it | 14 | 1038 | 1058 | 1135 | 1920 | replica, slower machine (14) |
| nodes know of both releases | 13 | 5548 | 5577 | 5582 | 11734 | replica, slower machine (22) |

| Machines, % | | Node | Load or bucket | Network | Stolen | Idle | Waits for a processor | For the disk | In; out, MB/s |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| acceptor or spare | 9 | 22 | 0 | 14 | 9 | 54 | 19 | 3 | 103; 45 |
| archive | 2 | 0 | 9 | 13 | 12 | 66 | 6 | 0 | 149; 157 |
| busiest hospital | 1 | 22 | 12 | 4 | 6 | 56 | 13 | 5 | 2; 145 |
| median hospital | 1 | 10 | 10 | 3 | 36 | 40 | 26 | 14 | 1; 5 |
| other hospital | 58 | 10 | 9 | 2 | 13 | 67 | 14 | 6 | 1; 10 |
| replica | 5 | 26 | 0 | 16 | 9 | 50 | 17 | 2 | 184; 164 |

A hospital's wait follows what its own host takes. This is the median of its seconds' p99, in ms, with the number of seconds:

| Stolen from its machine in that second | under 10% | 10 to 20 | 20 to 30 | 30 to 40 | 40 to 50 | more |
|---|--:|--:|--:|--:|--:|--:|
| the busiest hospital | 69 (803) | 88 (81) | 124 (23) | 151 (14) | 270 (13) | 520 (26) |
| the next twenty | 79 (12,731) | 86 (2,402) | 92 (1,180) | 104 (693) | 122 (601) | 200 (1,593) |

The worst second of all, 1,835 ms, was in a sham, while the busiest hospital lost 70% of its cores. Nothing grew worse with time: the median second's p99 was 184 ms in the first five minutes, and 168 in the last.

**The feeds had no signer to spare.** A newcomer is seated, and its leaver released, before it has the sets of patients, so it signs no root for some tens of seconds. With a replacement every 32 s the signers were often four, which is the least that will do.
They were never fewer at the replica that was examined. The last two newcomers still lacked their sets 25 s after the request.

### Every slot of C

*Stolen* is the most that a watched machine lost in one second.

| From, s | Real: window | Worst second, ms | Release, s | Stolen, % | From, s | Sham: window | Worst second, ms | Stolen, % |
|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 30 | 0.900 | 639 | 4.5 | 76 | 46 | 0.893 | 606 | 74 |
| 62 | 0.897 | 336 | 4.0 | 74 | 78 | 0.948 | 672 | 82 |
| 94 | 0.936 | 229 | 8.3 | 67 | 110 | 0.946 | 336 | 70 |
| 126 | 0.890 | 385 | 9.5 | 76 | 142 | 0.968 | 176 | 65 |
| 158 | 0.942 | 287 | 4.3 | 72 | 174 | 0.905 | 754 | 71 |
| 206 | 0.977 | 319 | 6.3 | 76 | 190 | 0.984 | 238 | 69 |
| 238 | 0.910 | 319 | 5.5 | 69 | 222 | 0.979 | 319 | 73 |
| 270 | 0.936 | 295 | 3.1 | 79 | 254 | 0.975 | 287 | 77 |
| 302 | 0.961 | 164 | 8.3 | 72 | 286 | 0.977 | 225 | 73 |
| 318 | 0.908 | 205 | 11.5 | 72 | 334 | 0.983 | 125 | 68 |
| 350 | 0.943 | 160 | 7.0 | 63 | 366 | 0.969 | 147 | 66 |
| 398 | 0.941 | 168 | 6.1 | 56 | 382 | 0.957 | 127 | 54 |
| 414 | 0.972 | 156 | 3.9 | 63 | 430 | 0.968 | 217 | 64 |
| 446 | 0.944 | 164 | 5.0 | 69 | 462 | 0.977 | 139 | 66 |
| 478 | 0.946 | 250 | 4.7 | 64 | 494 | 0.808 | 1,835 | 70 |
| 526 | 0.966 | 225 | 6.5 | 64 | 510 | 0.943 | 184 | 65 |
| 558 | 0.908 | 475 | 4.5 | 63 | 542 | 0.960 | 176 | 67 |
| 574 | 0.972 | 254 | 11.7 | 67 | 590 | 0.971 | 160 | 66 |
| 622 | 0.887 | 221 | 4.5 | 61 | 606 | 0.923 | 201 | 66 |
| 638 | 0.952 | 193 | 5.1 | 70 | 654 | 0.933 | 262 | 66 |
| 670 | 0.928 | 201 | 6.4 | 61 | 686 | 0.941 | 328 | 64 |
| 702 | 0.870 | 279 | 5.0 | 65 | 718 | 0.974 | 270 | 69 |
| 750 | 0.959 | 221 | 6.3 | 63 | 734 | 0.926 | 590 | 71 |
| 782 | 0.957 | 201 | 5.9 | 66 | 766 | 0.845 | 254 | 65 |
| 798 | 0.963 | 188 | 2.3 | 66 | 814 | 0.974 | 184 | 64 |
| 846 | 0.954 | 287 | 4.5 | 77 | 830 | 0.918 | 188 | 69 |
| 862 | 0.889 | 238 | 6.0 | 66 | 878 | 0.980 | 639 | 74 |
| 910 | 0.961 | 573 | 5.9 | 76 | 894 | 0.962 | 1,081 | 84 |
| 942 | 0.947 | 442 | 3.1 | 73 | 926 | 0.966 | 393 | 76 |
| 974 | 0.943 | 213 | 2.9 | 63 | 958 | 0.938 | 336 | 68 |

### Every slot of B

| From, s | Real: window | Worst second, ms | Release, s | Stolen, % | From, s | Sham: window | Worst second, ms | Stolen, % |
|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 50 | 0.969 | 225 | 2.8 | 66 | 30 | 0.966 | 176 | 58 |
| 90 | 0.968 | 172 | 3.8 | 61 | 70 | 0.938 | 229 | 66 |
| 130 | 0.950 | 156 | 4.5 | 60 | 110 | 0.962 | 623 | 66 |
| 150 | 0.926 | 164 | 6.0 | 61 | 170 | 0.927 | 311 | 64 |
| 210 | 0.751 | 639 | 3.7 | 65 | 190 | 0.838 | 426 | 50 |
| 230 | 0.727 | 1,409 | 4.7 | 65 | 250 | 0.725 | 590 | 66 |
| 270 | 0.644 | 2,359 | 12.3 | 66 | 290 | 0.503 | 2,490 | 65 |
| 330 | 0.668 | 1,737 | 14.0 | 65 | 310 | 0.603 | 4,194 | 66 |
| 370 | 0.778 | 1,147 | **not in its slot** | 66 | 350 | 0.682 | 2,032 | 67 |
| 390 | 0.915 | 238 | **no spares** | 75 | 410 | 0.963 | 262 | 73 |
| 430 | 0.863 | 492 | 3.0 | 71 | 450 | 0.699 | 516 | 66 |
| 470 | 0.898 | 688 | 7.5 | 68 | 490 | 0.906 | 770 | 78 |
| 530 | 0.867 | 418 | 5.9 | 63 | 510 | 0.957 | 287 | 70 |
| 570 | 0.847 | 254 | 5.9 | 69 | 550 | 0.964 | 434 | 70 |
| 610 | 0.627 | 541 | 8.8 | 78 | 590 | 0.969 | 303 | 69 |

### Every slot of A

| From, s | Real: window | Worst second, ms | Release, s | Stolen, % | From, s | Sham: window | Worst second, ms | Stolen, % |
|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 20 | 0.901 | 705 | 3.0 | 67 | 40 | 0.938 | 319 | 64 |
| 80 | 0.833 | 311 | 4.6 | 68 | 60 | 0.893 | 270 | 62 |

## Newcomers that copy 5 GB

The log ran for 37 s at the peak, which made 5.5 GB, and then the leader and one more were replaced. The disks could hold about two more minutes, and **neither copy ended in that time.** Rates are from the lowest block that each newcomer held, at 1.42 MB a block.

| The newcomers' retention | Each copied, MB/s | By the end | Release | Worst window | Worst second, ms | 1 TB would take |
|---|--:|--:|--:|--:|--:|--:|
| 17 GiB | 8, 9 | about 1 GB | 4.0 s | 0.924 | 233 | 30 to 35 hours |
| no limit | 34, 28 | over 3.7, and 3.4 GB | 4.5 s | 0.897 | 377 | 8 to 10 hours |

The first run was a wrong guess: with a limit, the copy only warms a cache, and [goes at leisure](replacement-at-any-age.md). With none it may take the background rate of 48 MiB/s.
The window of 0.897 was at the switch, and during the copy none was under 0.92. The second of 377 ms was one in which the busiest hospital lost half of its cores.

## etcd

`compare/apart` ran etcd 3.7.4 on the same seats, with the same sixty hospitals, sizes of 1 KB and bursts. It has no TLS, reader, archive or order, and each hospital sends a transaction to the leader every 10 ms or so.
Both spares join as learners and are promoted, the lead is handed over, and the two leave. 20,000 a second was the only rate tried, and both acknowledged everything.

| Slots of 40 s: real, sham, real | Worst second, ms | Worst window | Replacement, s | Median; p99, ms |
|---|---|---|---|---|
| etcd | 729, 354, 813 | 0.46, 0.73, 0.46 | 24.7, 56.1 | 42; 561 |
| Kestrel | 262, 217, 492 | 0.96, 0.98, 0.91 | 1.9, 2.8 | 53; 108 |

etcd's median is the lower. Its second replacement is not a fair time: one newcomer's server would not start for 31 s, for a cause that was not traced and may be the driver's. That replacement ended after the load, so its handing over is not in the waits.
The hosts took 3 to 8% of the seats' processors in etcd's run, and 11% in Kestrel's.

## The leader's site is cut off

It was cut off for 12 s, with a spare, a store and eight hospitals. A new round was certified in about half a second, and nothing was unacknowledged or wrong.

- The other 52 hospitals' longest gaps were 160 to 500 ms. The busiest had one second of 425 ms at the cut, and two of 139 and 180 at the healing, where 67 was usual.
- The eight had gaps of 12.2 to 13.5 s. The archive's lag reached 23 s.
- **Some deliveries resumed only 13 s after the healing.** The light nodes of that site went from source to source, each of which they took for lagging or busy. Why was not traced.

## One and a half times the peak

All 21.6 million appends of 120 s at 180,000 a second were acknowledged and right. The median was 66 ms, and the p99 182. Delivery's p99 was 975 ms, and the archive's lag reached 19.5 s.

| From, s | Slot | Window | Worst second, ms | Release, s |
|--:|---|--:|--:|--:|
| 20 | real | 0.915 | 262 | 9.3 |
| 45 | sham | 0.913 | 336 | |
| 70 | real | 0.938 | 295 | 8.8 |
| 95 | sham | 0.964 | 213 | |

Here over half of the slowest 1% lost their time at acceptors that were not starved, in listing and in taking packs. That is the next thing to trace.
