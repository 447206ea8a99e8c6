# Where does the time go, at full size?

## The question

Sixty hospitals have never run with two stores, and the last ten minutes with sixteen left their worst second, of 2,097 ms, [untraced](roots-and-witness-on-machines.md).
Sixty hospitals with their clients, nine seats and two stores need about 150 busy cores, so one machine leaves this open:

**With sixty hospitals at 120,000 appends a second, and two of seven acceptors replaced, in which stage and at which machine do the typical append and the slowest 1% wait, and how far is that from the limit?**

Sixteen hospitals are enough for two further questions, since those turn on the busiest hospital and the acceptors:

- When the leader's site is cut off, how long is the others' longest gap, and how soon are the busiest hospital's waits normal?
- Does the log hold 1.5 times the peak for two minutes, through a replacement?

## The table

The build is `cf239c8c`, on 76 machines [placed as before](two-stores-on-machines.md#the-runs), with one store in the fourth site and one in the fifth. The run is 230 s, with five real slots and five shams after a warm-up of 30 s.
All 27.6 million appends were acknowledged, and none was wrong. Traffic goes through tunnels that use the machines' own cores. The hosts took 8% of the processors on average, so **every slot was noisy**.
[bench.md](../../docs/develop/bench.md#on-separate-machines) says how each figure is measured.

| | Took | The limit | Times the limit |
|---|--:|--:|--:|
| The median append | 59.5 ms | 16.3 ms by way of holders, leader and voters; 9.6 for any protocol | 3.7; 6.2 |
| The p99 | 159 ms | the same | 10; 17 |
| The 27.6 million | 230 s, as offered | | |

The limit is counted for each sampled append, from the least round trips that its hospital and its leader measured to each voter, and a sync of 0.61 ms, which the quickest 1% of votes had.
Any protocol needs the round trip to the fourth nearest acceptor, and one sync. Kestrel goes from the hospital by the fourth quickest holder to the leader, and back by the fourth quickest voter, with a sync each way.
The limit leaves out the client's own sync, the time to send a pack, and all computing.

| An append, ms | Typical | Slowest 1% |
|---|--:|--:|
| waiting to be packed | 10.0 | 49.9 |
| sent to holders | 10.3 | 99.3 |
| holders' sync | 3.4 | 4.5 |
| word to the leader | 8.3 | 7.5 |
| listing | 4.9 | 5.1 |
| sent to voters | 7.6 | 7.8 |
| votes' sync | 1.5 | 1.5 |
| certificate | 3.8 | 4.0 |
| proof | 5.3 | 21.6 |
| client's check | 4.4 | 53.2 |
| **all** | 59.5 | 254.4 |

| The slowest 1% lost most in | At | Which was | Share |
|---|---|---|--:|
| sent to holders | busiest hospital | slower machine | 56% |
| waiting to be packed | busiest hospital | slower machine | 21% |
| client's check | other hospital | slower machine | 14% |
| client's check | busiest hospital | slower machine | 9% |

| A replacement, ms from the request | Machines | Half | 90% | Last | Last, at worst | The last was most often |
|---|--:|--:|--:|--:|--:|---|
| nodes know of the request | 74 | 95 | 119 | 1366 | 1686 | acceptor or spare, waiting for others (3) |
| seats are in the new round | 9 | 1884 | 1893 | 1893 | 2351 | acceptor or spare, slower machine (4) |
| hospitals have a receipt from it | 60 | 1915 | 1927 | 1975 | 2461 | other hospital, slower machine (3) |
| nodes have followed into it | 74 | 1918 | 1939 | 1962 | 2409 | other hospital, slower machine (3) |
| nodes know of both releases | 72 | 3189 | 3217 | 3236 | 5067 | other hospital, slower machine (3) |

| Machines, % | | Node | Load or bucket | Network | Stolen | Idle | Waits for a processor | For the disk | In; out, MB/s |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| acceptor or spare | 9 | 19 | 0 | 15 | 9 | 57 | 17 | 6 | 91; 33 |
| archive | 2 | 0 | 8 | 12 | 8 | 72 | 6 | 0 | 149; 158 |
| busiest hospital | 1 | 28 | 13 | 9 | 9 | 41 | 26 | 9 | 10; 175 |
| median hospital | 1 | 20 | 8 | 7 | 5 | 60 | 20 | 5 | 8; 22 |
| other hospital | 58 | 22 | 8 | 7 | 8 | 55 | 23 | 7 | 9; 16 |
| replica | 5 | 36 | 0 | 32 | 4 | 28 | 55 | 7 | 194; 181 |

The first five shares are of all the machine's processors: *node* and *load* are computing, and *network* is sending and receiving. The two waits are shares of the time in which some task waited.
The worst seconds of the real slots were 121, 147, 127, 197 and 303 ms, and those of the shams 109, 123, 129, 250 and 672.

## What it shows

- **The machines mostly wait for each other.** Acceptors are 57% idle, and the two syncs take 5 ms of the 60. The five steps on the network take 35 ms, where distance explains 15. Timers take most of the 15 ms of packing and listing.
- **A replacement has no long tail, and appends do not feel it.** The last machine is in the new round 60 ms after nine tenths. Nearly all of its 1.9 s is the newcomers' catching up, during which the old round goes on.
- **The tail is one machine.** The busiest hospital has 86% of the slowest 1%, in the seconds when its host took about three of its eight cores.
  Its five copies are 175 MB/s. In its worst seconds TCP sent 154 and 222 segments again, where 3 is usual, and a pack's flight rose from 43 ms to 296. The acceptors were no slower.

## Two more questions

The runs with sixteen hospitals left two changes to try, which need real TCP and separate machines' processors:

- Does sending one copy while most holders' connections have a queue shorten the busiest hospital's tail, on a capped link and on a starved host?
- Does the archive keep up with 1.5 times the peak if the acceptors share its work, and what does that cost at the peak?

After those changes the table is to be made again with sixty hospitals, and once more with [light nodes](light-nodes.md), whose sources have never fed sixty.

[The real queue](the-real-queue.md) and [the archive beyond the peak](archive-beyond-the-peak.md) have those answers.

## The leader's site is cut off

It was cut off for 12 s, with sixteen hospitals, two of which were in it. So was one store, and a replica or a spare. Nothing was unacknowledged or wrong.

| Build | The other hospitals' longest gaps, ms | The busiest hospital's p99 in the seconds of the cut, ms | … after the healing | The archive's lag |
|---|---|---|---|--:|
| `55a9a26e` | 200 to 365 | 385, 344, and then 122 | 122, 180, 233, 188, on a starved host | 19 s |
| `8efa1b88` | 268 to 403 | 344, 327, and then 88 | 425, and then 135 | 17 s |

So both targets were met before any change here. The 26 s of `55d34d04` did not come back, and their cause was never traced. The hospitals that were cut off took 2 to 4 s to work off their backlog.

## The table again

The build is `cfa305d9`, which also has the feeds' pass and cheaper charts. Its archive was not sealed. The plan is as before, on other hosts, which took 13% of the hospitals' processors and not 8%.
All 27.6 million appends were acknowledged, and none was wrong. **It is the worse run.** The median was 68.6 ms, which is 3.8 times its limit of 17.9, and the p99 313.

| An append, ms | Typical | Slowest 1% |
|---|--:|--:|
| waiting to be packed | 10.3 | 84.8 |
| sent to holders | 11.7 | 94.0 |
| holders' sync | 4.5 | 4.2 |
| word to the leader | 10.0 | 17.3 |
| listing | 5.1 | 18.4 |
| sent to voters | 9.2 | 15.0 |
| votes' sync | 1.9 | 1.9 |
| certificate | 3.9 | 5.0 |
| proof | 7.4 | 42.7 |
| client's check | 4.7 | 119.8 |
| **all** | 68.5 | 403.1 |

| The slowest 1% lost most in | At | Which was | Share |
|---|---|---|--:|
| sent to holders | busiest hospital | slower machine | 21% |
| client's check | busiest hospital | slower machine | 20% |
| client's check | other hospital | slower machine | 17% |
| waiting to be packed | busiest hospital | slower machine | 16% |
| waiting to be packed | other hospital | slower machine | 8% |
| listing | acceptor or spare | slower machine | 7% |
| sent to holders | other hospital | slower machine | 6% |
| sent to holders | acceptor or spare | waiting for others | 2% |
| listing | acceptor or spare | waiting for others | 1% |

| A replacement, ms from the request | Machines | Half | 90% | Last | Last, at worst | The last was most often |
|---|--:|--:|--:|--:|--:|---|
| nodes know of the request | 74 | 110 | 172 | 5231 | 16231 | other hospital, slower machine (4) |
| seats are in the new round | 9 | 1528 | 1543 | 1543 | 2191 | acceptor or spare, slower machine (5) |
| hospitals have a receipt from it | 60 | 1555 | 1590 | 1753 | 2502 | other hospital, slower machine (5) |
| nodes have followed into it | 74 | 1564 | 1610 | 6547 | 16982 | other hospital, slower machine (5) |
| nodes know of both releases | 72 | 4551 | 4607 | 13650 | 17991 | other hospital, slower machine (5) |

| Machines, % | | Node | Load or bucket | Network | Stolen | Idle | Waits for a processor | For the disk | In; out, MB/s |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| acceptor or spare | 9 | 22 | 0 | 14 | 11 | 53 | 20 | 7 | 104; 50 |
| archive | 2 | 0 | 10 | 16 | 16 | 59 | 8 | 0 | 152; 166 |
| busiest hospital | 1 | 22 | 12 | 8 | 13 | 46 | 21 | 8 | 10; 150 |
| median hospital | 1 | 22 | 8 | 6 | 11 | 52 | 23 | 7 | 9; 20 |
| other hospital | 58 | 23 | 8 | 6 | 13 | 49 | 27 | 8 | 9; 16 |
| replica | 5 | 38 | 0 | 31 | 6 | 24 | 57 | 9 | 180; 159 |

The worst seconds of the real slots were 705, 434, 418, 410 and 541 ms, and those of the shams 360, 426, 401, 238 and 590.
A hospital's wait follows what its own host takes, so the two runs are best compared at equal theft. This is the median of the seconds' p99, in ms, with the number of seconds:

| Stolen from its machine in that second | under 10% | 20 to 30% | 40 to 50% |
|---|--:|--:|--:|
| the busiest hospital, before | 73 (131) | 172 (13) | 532 (2) |
| … after | 83 (129) | 126 (6) | 331 (18) |
| the fifty smallest, before | 77 | 94 | 135 |
| … after | 92 | 108 | 163 |

The busiest hospital bears theft better, by those few seconds, and its copies are 21% of the slowest appends where they were 56%. **Every hospital is 10 to 15 ms slower with nothing stolen from it.**
The acceptors lost 11% in place of 9%, and their nodes took 22% in place of 19%. How much of that is the hosts, the feeds or the acceptors' share of the uploads was not measured.

## What stands in the way

- **The tail is stolen time.** In both runs, 95% or more of the slowest 1% lost their time at a machine whose host was taking over a tenth of it. No slot was clean, so the target for a replacement cannot be judged on these hosts.
  The largest part is now the client's check, which has a sync in it, and the wait to be packed. Both are on the hospital's own machine, and no other can do that work.
- **A starved hospital's node falls behind the log,** by up to 17 s, since it applies every outline. That is the long tail of a replacement's phases, and of delivery.
- **The median is nearly four times the limit.** The five steps on the network take 35 to 42 ms, where distance explains 15 to 17. The rest is in tunnels, wake-ups and checks at each step, which the marks do not divide.
  [Shorter timers gave nothing](peak-on-machines.md#ten-settings-drawn-afresh-each-second) on such machines. The limit for any protocol is little over half of this one's, and would take fewer steps.

## Sixty light nodes

The same machines and build then ran 110 s with `--light`. **That run failed.** Every append was acknowledged, but the feeds did not keep up.

- The nodes said 200 times that their feeds lagged, and passed their reads on to the acceptors. They changed sources 462 times, and 40 times began their stores again. Delivery's p99 was 41 s.
- 48 readers ended behind, some because they reached entries that the stores had expired after 40 s. So 6.8 million appends went unchecked.
- The judge counted 13,281 cases as wrong. In every one a hospital was given more than the judge thought it was owed, and never fewer. It learns what is owed from each writer's own reader, so readers that ended early would explain that.
  [A recount bore that out](light-nodes-at-the-peak.md), and that page has the later runs.
- The five full replicas, which are the sources, were 15% idle, and one gave 18% of its time to feeds. An acceptor gave 9% to the reads that were passed on, and the median append rose to 83 ms.

A hospital's node took 0.3 cores in place of 0.9, and 1 MB/s in place of 9. Its appends then bore theft far better: with over half of its machine stolen, one of the larger had a p99 of 176 ms, in five seconds, and not 311.
So light nodes are the way to shorten the tail, once their sources can carry sixty.

## The fields of a rehearsal's time

The `time` of `kestrel-lab rehearse report` covers the run after its warm-up. Clocks are compared over UDP, on the first node's port.

| Field | Meaning |
|---|---|
| `legs` | one append in 256 is followed through [the nodes' marks](../../docs/operate/monitoring.md), by way of the holder and the voter that completed each majority. Each leg has its mean for the tenth of them around the median, and for the slowest 1% |
| `limit_these_hops_ms`, `limit_any_protocol_ms` | the median wait with the least round trips that were measured, the quickest syncs, and nothing else: by way of holders, leader and voters; and to a majority and back |
| `slowest` | for the slowest 1%, the leg that lost most, and the machine at its busier end. That was a *slower machine* if a tenth of it was stolen, else short of *disk* if tasks waited for that half of the time, else had *more work* if it was three quarters busy or tasks waited for a processor half of the time, and else was *waiting for others* |
| `phases` | when half, nine tenths and the last of the machines had passed each step of a replacement |
| `machines` | each role's processors by what they did, and the time in which tasks waited for a processor or the disk |
