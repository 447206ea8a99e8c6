# The figures of earlier builds

These stood in [the manual](../../docs/reference/performance.md) until `ce42eb32` was measured. Many have not been taken again.

On separate machines, Kestrel takes 120,000 appends a second of 1 KB for ten minutes, while the leader and one more acceptor are replaced every 20 s.
**Most of the targets for its waits are missed.** No run in these tables had a wrong or lost append, but those with light nodes and replicas of four cores [could not be judged](../design/light-nodes-at-the-peak.md). In two others a starved reader had yet to check 3,367 and 4,302 appends when it was stopped.

The figures of methods H, J and K are of protocol version 9, with two stores. Those of I are of release `55d34d04`, those of A to E of protocol version 7, and the rest of release `0161e2d`. [bench.md](../../docs/develop/bench.md) defines the traffic and the terms. A list has one value for each run or replacement.

| Figure | [Method](#methods) | Measured | Target | |
|---|---|---|---|---|
| **The peak for 230 s, with sixty scoped hospitals and two stores: two runs** | | | | |
| Median wait; p99 | K | 60, 69 ms; 160, 313 ms. [The links and disks allow](../design/where-the-time-goes.md) 16 to 18 | twice that | **missed** |
| Worst second's p99, at each replacement | K | 121, 147, 127, 197, 303 ms; 705, 434, 418, 410, 541 | 250 ms | **missed** in six of ten |
| … at each sham | K | 109, 123, 129, 250, 672 ms; 360, 426, 401, 238, 590 | | |
| Worst window at a replacement | K | 0.94, 0.89 | 0.90 | **missed** in one of ten |
| The median replacement's excess over a sham | K | 18, 33 ms; 0.1, 4.2 points. Five of each are too few to tell those from 0 | 50 ms; 3 points | not shown |
| A fresh read's p99 | K | 225, 680 ms | 150 ms | **missed** |
| Delivery of a patient's order: p99; longest | K | 0.43, 4.3 s; 1.3, 31 s | 500 ms; 2 s | **missed** in one |
| Releases; the archive's lag | K | 2.6 to 6.4 s; 3.8, 11.7 s | 10 s; 5 s | met; **missed** in one |
| The median hospital's node | K | 0.8, 0.9 cores | a third | **missed** |
| **The peak for 110 s, with [sixty light nodes](../design/light-nodes-at-the-peak.md) and five replicas of eight cores: one run** | | | | |
| Median wait; p99 | K, with `--light` | 60; 121 ms | | |
| A hospital with 0.7% of the traffic: its node's cores; MB/s in | the same run | 0.29; 0.95 | 0.2; 0.5 | **missed** |
| Cores of all nodes; with their machines' networking | the same run | 51; 75. With scoped replicas, 76; 110 | 55 with it | **missed** |
| Delivery of a patient's order: median; p99; longest | the same run | 174 ms; 1.04 s; 2.8 s | p99 350 ms | **missed** |
| … with replicas of four cores | the same hosts | 277 ms; 36 s; 60 s. **The run failed** | | **missed** |
| **At the limits, with sixteen scoped hospitals** | | | | |
| The leader's site is cut off for 12 s: the other hospitals' longest gap | K | 365, 403 ms | 500 ms | met |
| … until the busiest hospital's waits are normal, after the cut and after the healing | K | 2 s or less | 2 s | met |
| 180,000 a second for 130 s, with two replacements | K, once | all acknowledged. Median 94 ms; the busiest hospital fell 4.5 s behind once. The archive's lag was 6.4 s, and 21 in a run with a starved store | held | met |
| The busiest hospital's p99 while its link carries half of what it is told | K, once | 137 ms | | |
| A pharmacy's lookup and conditional append, at 300 a second: median; p99 | K, once, for 150 s, with `--checks 300 --expire 175s` | 164; 803 ms. All were answered | 500 ms | **missed** |
| **The peak for ten minutes, with sixteen scoped hospitals and two stores** | | | | |
| Median wait | J | 60 ms | | |
| Worst second's p99: at the median replacement of thirty; at the worst | J | 190; 2,097 ms | 250 ms | **missed** in eight |
| Worst window: at the median replacement; at the worst | J | 0.95; 0.89 | 0.96; 0.90 | **missed** |
| A fresh read's p99 | J | 198 ms | 150 ms | **missed** |
| Delivery of a patient's order: p99; longest | J | 590 ms; 2.6 s | 500 ms; 2 s | **missed** |
| Releases | J | 1.5 to 5.8 s | 10 s | met |
| The archive's lag | J | 4.9 s | 5 s | met |
| What the stores send, for each byte of the log | J | 2.1 | 2.5 | met |
| The median hospital's node | J | 1.04 cores | a third | **missed** |
| **The peak, with sixty full copies** | | | | |
| Median wait | A | 100, 118, 100 ms; yardstick 77, 84, 64 | 1.1 times the yardstick | **missed** |
| Worst second's p99, at the median replacement | A | 324 ms; yardstick 177 | 1.5 times the yardstick | **missed** |
| … at each run's worst replacement | A | 7,143, 399, 358 ms; yardstick 3,680, 244, 264 | 250 ms | **missed** |
| Worst window: at the median replacement; at the worst | A | 0.89; 0.82. Yardstick 0.94; 0.39 | 0.96; 0.90 | **missed** |
| … at each, with four-core acceptors | A, once, for 60 s | 0.82, 0.84, 0.90 | 0.90 | **missed** |
| A hospital's typical second's p99: on four cores; on two | the same run | 246; 297 ms | 1.5 times | met |
| A fresh read's p99 | A | 672, 623, 684 ms | 150 ms | **missed** |
| Longest delivery to a hospital | A | 26, 31, 17 s; yardstick 24, 23, 23, with 9 to 22% undelivered | 2 s | **missed** |
| The archive's lag | A | 5.8, 6.0, 4.5 s | 5 s | **missed** in two |
| Windows at 240,000 a second | A, once, for 60 s, with `--scoped` | 0.67 to 0.78, without the busiest hospital's results. Waits reached 14 s, and a release did not end | 0.90 | **missed** |
| **One machine** | | | | |
| Median wait at the peak | B | 23.4, 23.6, 23.9 ms; baseline 22.7, 22.8, 24.7 | 13 ms, as at `6dd3518` | **missed** |
| Worst second's p99, with a replacement | B | 51, 72, 61 ms; baseline 170, 77, 73 | | |
| … beside `6dd3518` | B | 83, 68, 79 ms; it had 123, 42, 63 | no higher | **missed** |
| Worst window | B | 0.95, 0.97, 0.94; baseline 0.94, 0.93, 0.94 | 0.96 | **missed** |
| All nodes' processor time, for a million appends | B | 98, 95, 95 s; baseline 126, 112, 114 | 0.7 times the baseline | **missed** |
| Highest rate, in thousands a second | B, `--rate 0` | 233, 235, 226; baseline 255, 231, 232 | 1.3 times the baseline | **missed** |
| … beside etcd and NATS, each at its best | B, `compare/run.sh 1 8 highest` | 249, 260, 238; etcd 73, 86, 85; NATS 72, 77, 76 | 4 times etcd | **missed** |
| … from one hospital's one client | the same | 189, 195, 195 | 120 | met |
| The archive's lag | the same | 0.8 s in each run | 5 s | met |
| The leader is killed: longest gap; longest wait | B, `--fail-leader crash` | 47, 43, 44; 132, 122, 143 ms | | |
| The leader falls silent: the same | B, `--fail-leader silence` | 184, 190, 185; 301, 287, 281 ms | | |
| All nodes' processor time, for a million appends, beside `0a5b7b2` | I | 100, 101, 103 s; it had 91, 94, 95 | | |
| Median wait with data in memory, beside `0a5b7b2` | I | 16.6, 16.6, 16.3 ms; it had 17.2, 16.6, 16.6 | | |
| [Sealing](../../docs/design/sealing.md) for two stores at the peak, over all archivers | `go test ./internal/logkey -bench Peak`, on a busy machine | 0.21, 0.22, 0.23 of a core | 0.25 | met |
| **Other paths, a second** | | | | |
| Appends in batches: gRPC; JSON | G | 100,000; 69,000. With receipts, 35,000; 24,000 | | |
| Single appends from 200 callers: gRPC; JSON | G | 6,200; 6,400 | | |
| `kestrel append` | G | 168,000 | | |
| `kestrel append --receipts` | C | 13,700, 11,900; on a busy host 4,200 to 6,400 | 10,000 | met on a quiet host |
| Python: `append_batch`, 1,000 at a time | C | 14,000, 10,300, 13,400, 14,100, 14,400; on a busy host 5,700 to 9,400 | 10,000 | met on a quiet host |
| Python: single appends from 16 threads; entries followed | G | 353; 12,000 | | |
| `kestrel read --raw`; `kestrel archive read` | G | 328,000; 335,000 | | |
| `ReadPage` in gRPC | G | 103,000 | | |
| `ReadPage` in JSON | C | At the slowest node: 49,000, 85,000, 70,000, 75,000, 87,000, 84,000; on a busy host 55,000 to 66,000 | 60,000 | missed in two runs of nine |
| HL7 in: new patients; known ones | G | 7,700; 20,300 | 5,000 | met |
| HL7 out: one connection; 32 | G | 3,400; 24,100 | | |
| HL7 in at a scoped hospital, new patients: one connection; 64 | P | 65 to 82; 1,490 to 1,860 | | |
| FHIR creates there: new patients; another hospital's; those with the limit on gains raised | P | 770 to 840; 6; 340 | | |
| Fresh lookups of 10 kept entries; of 100 | P | 930 to 1,000; 219 | 5,000; 500 | **missed** |
| **A quiet log** | | | | |
| One append's wait | G | 4.8 ms | | |
| An idle acceptor's share of a core: a follower; the leader | C | 2.4, 2.3%; 4.1, 3.9%. On a busy host up to 3.5%; 5.7% | 2% | **missed** |
| An idle acceptor's memory | G | 59 MB, or 230 after load | | |
| **Longest gap in appends: whole log; worst hospital** | | | | |
| Two acceptors are replaced, the leader among them | D | 0.10, 0.12; 0.42, 0.72 s | 0.1 s for the log | **missed** |
| The leader is killed | D | 0.14, 0.14; 0.57, 0.74 s | 45 s | met |
| The leader loses power | D | 0.30, 0.28; 0.73, 0.69 s | 45 s | met |
| Three of seven lose power | D | 0.40, 0.35; 0.96, 1.3 s | 45 s | met |
| All lose power for 2 s | D | 3.4, 3.5; 7.4, 9.1 s | 45 s | met |
| The leader loses 15% of its packets | D | 0.19, 0.12; 0.66, 0.66 s | 45 s | met |
| Every node's syncs take 300 ms | D, with two replicas and timeouts of 2 s | 0.30, 0.29; 0.96, 0.94 s | 45 s | met |
| **Age: 30,000 blocks; 300,000; 3,000,000** | | | | |
| Release at a second replacement, with a sound archive | E | 0.9; 0.9; 0.8 s | 10 s at any age | met |
| … until the cluster is healthy | E | 6.0; 6.1; 5.9 s | | |
| Release with a written-off gap | E | 1.0; 1.0 s; not run | 10 s at any age | met |
| Release with no archive | E | 2.5; 42 s; not run | 10 s at any age | **missed** |
| A restore, until the first append | E | 19; 61; 62 s | 10 minutes | met |
| With 40,000 charters: `audit --quick`; a restore | E | 34; 204 s | 60 s; 10 minutes | met |
| `dev up`, which starts every node | E | 1.1 to 1.7 s at each age | 2 s | met |
| **Age, with two stores: 300,000 blocks and a written-off gap** | | | | |
| Two releases in a row | H | 1.5, 1.0 s | 10 s at any age | met |
| `dev up` | H | 3.2 s | 2 s | **missed** |
| **Size: 100 nodes; 200; 400** | | | | |
| Delivery: median | F | 19; 42; 229 ms | | |
| Delivery: p99 | F | 100; 594; 3,473 ms | | |
| A replica's share of a core | F | 1.1; 0.9; 0.9% | | |
| Starting them all | F | 4; 13; 48 s | | |
| **1,000 nodes on one machine** | | | | |
| Median wait, with scoped hospitals, while a tenth are killed | B, as `scale --nodes 1000 --scoped --rate 2 --duration 30s` | 2.1, 0.7, 1.3 s; baseline, with full replicas, 4.5, 4.7, 6.0 | | |
| An idle node's share of a core; its memory | the same | 0.8 to 0.9%; 90 MB | | |

## Consumers

One instance reads a backlog from one acceptor, on four cores that it shares with the node and the receiver. [The journal](../design/consumers.md#measured) has the runs, and failover, which took 2.6 to 2.8 s.

| Entries a second | Go | `consume --kafka`, to kfake | `consume --webhook` | `bridge mllp --consumer` | Python |
|---|--:|--:|--:|--:|--:|
| 1 KB each | 219,000 | 96,000 | 21,000 | 12,000 | 7,500 |
| 1 MB each, of one key | 380 | 95 | 49 | 49 | 35 |

## Light nodes

At 15,000 entries a second, on four busy cores that the whole cluster shares. [The journal](../design/light-nodes.md#measured) has the runs; these are the worse of two.

| A hospital with 0.7% of the traffic | Cores | In, MB/s | To disk, MB/s | Another's order arrives, p99 |
|---|--:|--:|--:|--:|
| a scoped replica | 0.30 | 0.94 | 8.6 | 228 ms |
| a light node | 0.21 | 0.50 | 1.6 | 117 ms |

On an idle log, a light node gave [1,312 lookups of ten entries a second, and 330 of a hundred](../design/checks-at-a-light-node.md#measured), in the worst of three runs.

A light node that is owed nothing [takes 0.04 to 0.05 cores](../design/what-a-feed-waits-for.md#pacing), at about 100 blocks a second.

## Methods

| | Hardware | Run |
|---|---|---|
| A | Virtual machines on busy hosts, which took up to three of an acceptor's cores and 2.4 of a hospital's four. They are in seven sites 3 to 30 ms apart, with links of 300 MB/s and CUBIC. Acceptors and the two busiest hospitals have **eight cores**, and other hospitals four | `kestrel-lab rehearse`, planned with `--replace-every 20s --restart-every 0 --expire 40s`, with an S3 archive. Three runs of 100 s, alternately with [the yardstick](../../compare/yardstick/README.md). That moves the same bytes, and has no clients, state, index or archive |
| B | One quiet machine with 32 virtual cores (AMD EPYC Milan) and one disk, over loopback | `kestrel-lab swap --rate 120000 --duration 12s --payload random`, alternately with the baseline, `0161e2d`. `compare/one-machine.sh` runs such cases |
| C | As B, with ext4. On *a busy host*, the cores waited for it about as long as they ran | `compare/paths.py bin/kestrel`: seven acceptors, with entries of 1 KB |
| D | Three cores of one busy machine, whose simulated network ran up to 230 ms late, with data in memory, so a sync costs nothing unless a fault slows it | Two runs of [`outside/run 1 gaps gaps-slow-disks`](../../outside/README.md): seven acceptors, four replicas, an archive, and sixteen hospitals 4 to 20 ms apart that send 2,000 appends a second |
| E | Three or four cores of one machine, over loopback, with a folder for the archive | One run each. The old blocks are signed and verifiable, but were made directly |
| F | Four cores of one machine. They are the limit, so delivery measures the machine | `kestrel-lab scale --nodes N --rate 1`, once each |
| G | As B | Seven acceptors and entries of 1 KB, once each, with `0161e2d` |
| H | Five cores of a shared and busy machine, over loopback, with folders for stores | `kestrel member replace` of two acceptors, twice, on a log from `kestrel-lab age`. One run. [The journal](../design/releases-read-nothing.md) has the trials |
| I | As B. On its disk, both programs fell seconds behind after the replacement | B's command, three times, alternately with `0a5b7b2`, and again with `TMPDIR=/dev/shm`. [The journal](../design/cost-of-the-fixes.md) has the other figures |
| J | 32 virtual machines, placed as in A. Their hosts took 0.1 to 0.4 cores of each on average, and every slot was noisy. Each store has a machine of eight cores | As A, with `--scoped`, five full replicas, `--stores` and `--no-shams`. One run of 600 s, with no yardstick. [The journal](../design/roots-and-witness-on-machines.md) has a far worse run on starved hosts |
| P | Four cores of a busy machine, for three acceptors, a hospital's node and the callers | Up to three runs of a few seconds, at protocol version 9. [The journal](../design/lookups-at-the-peak.md#the-bridges) has the bridges beside `55d34d04` |
| K | 76 virtual machines, or 32 for sixteen hospitals, placed as in J. Their hosts took 8% and 13% of the hospitals' processors in the two runs, and every slot was noisy | As J, with `--warm-up 30s` and shams. The second run with sixty is of later code. [The journal](../design/where-the-time-goes.md) has the builds, and the waits by stage |

The scripts for E, G and H are not in this repository.

## What the misses mean

- **A hospital that is short of processor waits, and falls behind.** The longest waits were at the busiest hospital, which sends a fifth of the appends, while half of its eight cores were taken.
  A full copy of the peak keeps 2.6 cores busy on these machines, with the client and the network, and a scoped hospital 1.3. [The journal](../design/peak-on-machines.md) says where the wait goes.
- **Give acceptors eight cores.** With sixty hospitals an acceptor's machine is three to four cores busy. Four leave it no slack for a replacement.
- **With no archive, a replacement takes longer as the log ages**, though appends do not wait for it. The release waits for every old header.
  With an archive and no limit on retention, the cluster is healthy only once a newcomer has copied every entry.

## Not measured

[The journal](earlier-figures.md) has runs of earlier code for these. Those marked † **missed** their targets or failed.

- Links of 180 MB/s or less †, busy cores †, one slow acceptor †, a stall † and overload, most of them on separate machines.
- An eleven-year-old log at the peak †, a thousand readers †, a late reader †, and a replica's cost at 1,000 appends a second †.
- The cost of conditions and of the index.

These have never been run: a thousand separate machines, a newcomer that copies terabytes, and over ten minutes of the peak on separate machines.
