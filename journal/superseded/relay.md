# A tree for each stripe

The relay was built three ways. The first two sections are about the earlier ones, and [the third](#every-replica-sends-the-log-once) about the present.

## Striped parents, not one tree

**The problem.** Replicas polled acceptors, and the leader pulsed every member. Sixty hospitals at 120 MB/s is 7.2 GB/s,
so replicas must feed each other. One connection between machines was measured at 67 to 230 MB/s, which may be less
than the log.

**Two ways, both built.** In *one tree* a replica takes everything from one parent. With *stripes* it has three: one
names each span, and each sends a third of the blocks. The commit "Relay the log from replica to replica, in two ways"
has both, and the benchmark. It ran 3 acceptors and 15 replicas at 4,000 appends a second for 8 s, and harmed the first
replica half way. Readers sat at six replicas of the second tier. *Thin* caps each link to a replica at 3 MiB/s, about 70%
of the log. One run each, on one 32-core virtual machine that was shared with other work (load average 108 to 120).

| Delivery, median / p99 / longest, ms | One tree | Stripes |
|---|---|---|
| sound | 43 / 154 / 224 | 35 / 138 / 206 |
| parent killed | 35 / 901 / 1,065 | 39 / 473 / 653 |
| parent paused | 53 / 1,065 / 1,247 | 39 / 438 / 603 |
| thin links | 3,408 / 5,931 / 6,068, and growing | 197 / 330 / 397 |
| thin links, parent killed | 3,211 / 6,193 / 6,336, and growing | 291 / 1,393 / 1,603 |

Stripes won, and the tree was removed. Part of the margin is not the striping itself: a replica with other parents can
compare them, and so need not wait for a timeout. For the same reason a tree cannot notice a parent that says, falsely,
that nothing is new. Stripes cost a second round trip at each hop for large spans, and a failure touches three times as
many children.

**Wrong guesses.** The first striped version lost to the tree when sound (p99 187 ms against 101), and over thin links it
never finished. Its pace swung between 20 and 80 ms, so stripes waited for parents on the slow beat. And it sent a stripe as one
frame, so that a slow answer looked like none: replicas went from parent to parent for good. Patience that followed
the last answer's time did not cure that. Sending 64 KiB at a time, and timing progress instead of answers, did.

**Reasoned about, not built.**

- *Each parent sends its stripe with a certificate of its own.* That saves the second round trip. But three parents are
  at three heights, so each tier would commit three times as often as the one above, at four signatures a time.
- *Parents by negotiation.* It adapts to measured links, but needs a protocol, and can make cycles. The roster is already agreed.
- *A replica's own gateway*, sending batches to all seven acceptors. Its receipts would wait for the relay, it would
  send each entry seven times, and 60 gateways would make nine times as many batches. Passing the stream to one acceptor
  costs one hop, and a gateway-only node comes with it.

**Not the relay.** Two other costs were counted from their timers, and not measured apart. The ring of fork beacons came to
80 frames a second at each of 1,000 nodes, and the store's timers to about 30 syncs a second at each replica. Replicas
now beacon to one parent, and sync about once a second while the log is light.

## A slow parent

**The problem.** At 60 hospitals and 120,000/s, delivery missed 500 ms, and the first guess was a timer in the replacement. Sampling every
replica's position showed otherwise: one slow machine lagged by a second, and so did all that it guided, though their other parents were well
ahead. They excused a guide whose spans were full. They kept asking it for stripes. And once 0.3 s behind they needed their
parents' disks, which slowed their brothers too.

Each row is one run of 10 to 22 s through a replacement, on the same 73 virtual machines, and
adds to the one above unless it is indented. Lag is that of all 60 replicas. Runs of one design differ by a factor of two, so only large differences mean anything.

| | Lag p50, p99, ms | Delivery p99, s | Append p99, ms |
|---|--:|--:|--:|
| Stripes to the least busy parent; readers on the load machines | 435, 3,366 | 4.3 to 9.4 | 68 to 108 |
| … an earlier run, in which one reader fell behind retention and failed | | 1.6 to 4.1, and 13.9 | 73 to 151 |
| Readers on the replicas' own machines | 313, 1,584 | 1.4 to 4.5 | 56 to 71 |
| … room for 4 children, not 6; a fresh read and a reader failed | 561, 3,689 | 1.5 to 8.0 | 86 to 94 |
| A guide that lags gives way, a parent that lags gets no stripes, 128 MiB in memory, one read at a time for each child | 324, 1,800 | 1.2 to 5.2 | 61 to 86 |
| A parent that lags is left | 339, 1,288 | 0.7 to 4.6 | 65 to 98 |
| Stripes on their own connection | 216, 1,185 | 1.1 to 6.7 | 399 to 422 |
| … room for 4 | 307, 818 | 1.6 to 2.6 | 113 to 194 |
| Longer runs, and readers only at replicas that feed no one | 204, 493 | 0.7 to 0.8 | 67 to 87 |
| … again | 240, 474 | 0.6 to 1.3 | 71 to 95 |
| … a span every 10 ms, and quicker second asks | 214, 572 | 0.7 to 2.8 | spoilt |

Part of the last gain is the measurement: a four-core machine that relays and also runs a verifying reader is short of processors,
and falls behind. Less room lowers each link's load, but makes about 12 hops of 45 ms, so it stayed at 6.

**What it cost.** One run with 1,000 replicas was then worse than an older one. Leaving any parent that lagged by 0.1 s may have driven
replicas towards the acceptors, so the bar is now 0.5 s, which every harmful laggard above passed. That is reasoned: 120 replicas with uneven delays
on a simulated clock showed no crowding under either rule.

## Every replica sends the log once

**The problem.** Sixty hospitals at 120,000/s still missed. Half of the replicas sent the log twice, on machines that could send
175 to 565 MB/s in all, and each hop waited for three parents, two round trips and its own core.

**Options.** *Room for three children, and no other change*, makes tiers of seven, so 9 hops for 60 replicas and 140 for 1,000 (reasoned).
*A mesh*, in which neighbours say what they have, adapts best, but adds a round trip to each hop and has no bound on depth (reasoned).
*A tree for each stripe* was built. It had been put off because a node must pass on blocks before its core has committed them. But the
certificate comes first, `ledger` already checks it, and the signature cache makes the core's second check free.

Both relays ran on a simulated clock: 7 acceptors, 60 replicas, 125 MB/s for 12 s, with all sizes and speeds divided by 16. Each machine's
connections shared 175 to 565 MB/s, with 3 ms each way. A stall stopped a pair for 50 to 1,000 ms. Processors and TCP were not modelled,
and the earlier relay lagged half as much there as on real machines. One run each; the harness was not kept.

| Lag of all replicas, p50 and p99, ms | Three parents | A tree for each stripe |
|---|--:|--:|
| sound | 102, 206 | 45, 61 |
| … in which the busiest replica and acceptor sent the log, times | 2.4, 1.1 | 1.0, 0.7 |
| each pair stalls every 120 s | 101, 450 | 45, 62 |
| … every 30 s | 109, 526 | 45, 151 |
| … every 120 s, and machines from 80 MB/s | 214, 2,986 | 61, 191 |
| … every 60 s, and 20 ms each way | 373, 1,470 | 193, 333 |
| … every 60 s, and five replicas' cores take only 87% of the log | 1,905, 4,808 | 239, 644 |
| a random quarter killed | 102, 285 | 45, 83 |
| the first 21 killed | 888, 3,744 | 61, 2,177 |

Real processes agreed. Eighteen replicas in network namespaces of one shared machine, each held to 9 to 30 MB/s, delivered 6,000/s with a p99
of 590 ms before and 113 ms after. At 60,000/s a replica that sends the log once took half a core, mostly for hashing and copying, as it did before. With fast links, at 8,000/s through a replacement and the loss of a tenth, delivery p99 was 59 ms before and about 100 after.

**Wrong guesses.**

- Old spans went whole in one stripe, to spare parents' disks. Replicas whose spans ended at different heights then waited for each other in circles.
- A parent that lacked blocks was left. After a large failure everyone left everyone, and fell on the acceptors. It now only rests, and stays the guide.
- Naming 4 MiB in each round trip is less than the log beyond 33 ms. It is now 16.
- Asking the planned parent for a whole backlog at once tied all to the slowest machine: with machines from 80 MB/s and a pause of 1 s, lag was still 5 s when the run ended.
- Sending children away whenever the window was full cured slow cores, and wrecked every burst. It now counts only if the blocks have come.
- A third source for each stripe, and room for 6 children and not 12, were no better.

**What it cost.** Nearly every replica now sends, also those that run readers. Standbys are not chosen by their load: with all of the
first 21 replicas killed at the peak rate, one seed left a few machines with too many children, and replicas were up to 4 s behind after 9 s.

**Crowding.** Replicas used to run through all the acceptors whenever their standbys failed, as they do throughout a site's outage. With half of 200 replicas
cut off on a simulated clock, trying one acceptor in each search made 153 links to acceptors in the 9 s after; one in every fourth search makes 75.

## Catching up, and standing still

Backfill asked for 2 MiB at a time, because each piece names the hash of the next, and rested as long as it worked. By arithmetic that is
about 35 MB/s, less than the log. A replica now fetches the headers first, and then four pieces at once without resting: 145 to 275 MiB/s
each in a herd of 20. Acceptors refuse replicas more than 40 MiB/s, so that the herd falls on other replicas. That bound was not measured apart.

One replica alone, on four cores of a shared machine, took 1.44 million entries of 1 KB at 364,000 and 394,000/s from its parents, counting its start.
From an empty disk it was 324,000/s, and 338,000 to 387,000 with six pieces at once. A reader got 265,000/s from the archive through a replica, and
337,000 once a volume's spans were checked on several cores; that is the reader's own limit, so reading ahead was not built.

An idle replica's heap was mostly buffers left from its last load, which are now pooled or dropped. Its processor time is mostly waking threads,
about 120 times a second; the largest single part came every 3 s, which is how often it scrubbed a short log.

## The last figures of this relay

The three trees carried whole blocks until bodies were [gathered](../design/gathering.md) apart. The relay is now one tree of outlines.
These runs, of `39ce240` and `8f5d49a`, were on separate four-core machines. The present code has not repeated them.

| | Worst window | Append p99, ms | Delivery p99, ms |
|---|--:|--:|--:|
| 120,000/s for 14 s through a replacement, no replicas, two runs | 0.969 to 0.977 | 35 to 46 | |
| … 60 replicas, in three groups of 20 unevenly busy writers, three runs | 0.946 to 0.984 | 32 to 43 | 197 to 434 |
| … 19 of them restarted together after 8 s; they served fresh reads after 2.8 to 5.4 s | 0.974 | 37 to 53 | 283 to 326 |
| 1,000 replicas on 100 machines, 10,000/s, a replacement and the loss of a site, one run | 0.945 | 116 | 909 |

[This plot](scale.svg), of `0ab0e7e`, is of 10 to 1,000 nodes on one 32-core machine at 2 appends a second. An acceptor's work hardly grew with them.
