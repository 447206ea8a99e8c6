# The last milliseconds

**The problem.** With [five copies](five-copies.md), Kestrel's median wait was still twice the yardstick's, and a replacement's worst second three times.
This page says where the difference is, what narrowed it, and what did not. **Most of it remains.**

## How it was measured

All figures are from virtual machines in seven sites, with links of 300 MB/s and 120,000 random appends a second, unless a section says otherwise.
They have four cores, of which the emulated network takes about one, and their hosts were busy.
A trial is one run of 40 to 80 s. The same code can differ by a quarter between runs, so we trust only what showed twice, or showed in a stage's own timer.
Times are in milliseconds. The longer runs are in [performance.md](../../docs/reference/performance.md).

## Stage by stage

Kestrel's figures are means from timers that were put into one build, with sixty hospitals. The yardstick reports its own.

| Stage | Before blank files | After | Yardstick |
|---|--:|--:|--:|
| waiting for the next pack | 8.8 | 8.3 | 7.7 |
| from the offer until the leader knows of four holders | 45 | 36 | about 14 |
| … of which a holder's write and sync | 11.9 | 7.4 | 2.4 |
| waiting for a block | 5.4 | 5.1 | 2.3 |
| from the proposal to its certificate | 36 | 28 | 14 |
| … of which a voter's queue, and applying the block | | 1.7 and 2.1 | |
| … and its write and sync | 9.2 | 3.9 | 1.0 |
| the rest of the pack's flight: to the leader, and the proof back | 31 | 30 | |
| the median of the whole wait | 133 | 114 | 58 |

The two programs take the same hops. Of the 56 ms between them, 22 are in getting four holders, 14 in the vote, and 3 in waiting for a block.
The other 17 are in the way to and from the leader, and in the client and its hop to the node, which the yardstick does not have.

Syncs and applying blocks explain only 12 of the 36 ms at the acceptors. We take the rest to be waits for a processor, and have not shown that.
An acceptor's process takes 1.6 times the yardstick's time, and each of those stages waits for the slowest of several nodes.
In its profile, checking packs is 38%, and their signatures alone 14.5%. The yardstick does that work too.

## What a replacement adds

With no replacement, a second's p99 is 170 to 240, and a replacement is blamed for the worst of about seven seconds.
So most of its 321 ms is there anyway. The yardstick's usual second has 87, and its replacement 99.

The worst switches had a gap of 170 to 200 ms. In the one that we traced, the successor was over 100 ms behind when it was handed the lead.
The newcomers' first votes were slow too. The successor is the acceptor nearest to a majority, and promptness only breaks ties.
Choosing a prompt one first has not been tried.

## What gained

| Change | Effect |
|---|---|
| Eight goroutines at once on any machine, with a nap of 1 ms in the load generator | the median fell from 100 to 88; part of that is the load's gain, and not Kestrel's |
| A pack of 128 KiB leaves at once | the busiest hospital's copies are no longer a burst; no figure of its own |
| [Blank files](#blank-files) | from 133 to 114 |
| Three replica groups fed by the acceptors | a gain in delivery, and [a loss in waits](#one-root-or-three) |

### Blank files

A sync of a file that grows waits for the file system's own journal. On an idle disk that took 0.9 ms, and an overwrite 0.3.
On busy machines a newcomer's took 20 to 35.

Segments were [already reused](storage-layout.md), but only once a node's disk had reached its retention. With a replacement every 20 s, several acceptors never have.
So `preallocate_bytes` has a new node write files of zeros while it is a spare. It costs that much writing once, and a slower first start. It is off by default.

## One copy when five do not fit

On links of 180 MB/s, five copies put the busiest hospital 9 s behind, and only the operator could choose one copy.
Now the copies have a fixed budget: 60% of the link. A pack that finds it spent goes to one acceptor, which makes the others.
Measuring the link's queue was only reasoned about. It is the kind of controller that [took a busy processor for a full link](background-rate.md).

**It was not enough.** With sixty hospitals at 180 the run failed all the same: two hospitals waited up to 21 s.
The mean replica must send about 150 MB/s, for others' bodies, its own copies, outlines and the archive. The yardstick's sends 135.
At five sixths of a link, the bursts that follow each block make forwarders late. They were passed over 7,600 times in two minutes, against 800 in 80 s at 300.
Each time, the work moves to a replica that is just as full. That run had one root group, and three would take only 4 MB/s from each replica.

We tried more patience in [the simulator](scarce-machines.md), with sixteen uneven hospitals on links of twice the log. No rule was reliable, so none was kept.

| A late forwarder is passed over | Runs | Those in which a backlog never drained | The others' longest delivery |
|---|--:|--:|---|
| as today | 5 | 2 | 2,071 to 3,133 |
| 250 ms later | 3 | 0 | 1,257 to 2,300 |
| 500 ms later | 3 | 1 | 1,405 and 1,489 |
| 10 s later | 5 | 2 | 1,281 to 1,542 |

## One root or three

The acceptors can feed one replica group, or three. With three, sixty replicas are two groups deep, and each acceptor sends about 40 MB/s more.
`8115768` went from one to three. We then ran both, one straight after the other, for 80 s each.

| Roots | Median wait | Worst second at each replacement | Windows | Delivery: p99, longest |
|--:|--:|---|---|---|
| 1 | 108 | 344, 237, 358, 326 | 0.76 to 0.90 | 1,622, 3,162 |
| 3 | 132 | 338, 276, 545, 408 | 0.78 to 0.85 | 1,147, 1,917 |
| 1 | 118 | 326, 252, 510, 301 | 0.82 to 0.88 | 1,688, 3,080 |

On other machines, one root had a median of 97 where three had 114 to 118, and worst seconds of 215 to 541.
So one root takes about 15% off the median wait. Over all these runs it does nothing for the median replacement: 326 against 330.
It makes delivery's p99 half as long again, and its longest is over the 3 s that is allowed. Three stay.

## One hospital with the whole peak

With sixteen replicas, one eight-core hospital had sent the whole peak with a median of 112. With sixty, on another machine, it sent 86,000 a second.
We guessed at the packer's window, and at the acceptors' limit on one key. Its metrics showed 10,000 entries in the node, well within both.

A profile showed the load's one sending goroutine busy for 68% of the time. For another 24% the client held the lock that sending needs, while it checked proofs.
Proofs are now checked outside that lock. **That has shown no gain, and the target is still missed.**
On one 32-core machine, offered 170,000 a second, it took 41,000 and 36,000, alternately with 44,000 and 51,000 for `b8b120b`.

We had also given the rehearsal a client for each 50,000 appends a second. With both changes one run took 167,000, where `b8b120b` took 95,000.
But that changed the workload of a run that had failed, so it is undone. It does suggest that one client is the limit, and not the node.
We do not know why `b8b120b` took twice as much in that trial as in the later ones.

## What did not gain

| Trial | Result |
|---|---|
| A newcomer is the last choice of holder for 4 s | worst seconds of 342 to 438, against 328 to 586. Never committed |
| Half the pause between packs, 3 ms | no gain in the wait |
| A block every 6 ms, not 10 | no gain |
| Dropping huge pages | 119 processor-seconds for a million appends, against 105, on one machine. They stay |

## Left

- The first 3 to 5 s of every run are its worst. The nodes are then touching their memory for the first time.
- A slow disk at one acceptor doubled the worst second with sixty hospitals, and not with sixteen. The spare copy should hide it.
- An elected leader hands over only to an acceptor that is a quarter nearer to a majority. One at the edge of the seven sites stays.
