# The figures from before the first release

These stood in the manual until `0161e2d` was measured. Each is of an earlier commit, and "today" means that commit.
[The manual](../../docs/reference/performance.md) has the current figures, and says which of these have not been taken again.

## Summary

With sixty hospitals on 70 busy virtual machines, Kestrel takes 120,000 appends a second while the leader and one more acceptor are replaced every 20 s.
The median wait is about 115 ms. The worst second's p99 is **321 ms** at the median replacement, and 541 ms at the worst.
**That misses our targets:** it is twice, and over three times, what the same machines allow.
At most replacements, throughput over some one second dips by more than the tenth that the customer allows.
No run found a wrong or stale answer.

[bench.md](../../docs/develop/bench.md) defines the traffic and the figures. Times are in milliseconds.

## On separate machines

Seven acceptors and two spares are in seven sites, 3 to 30 ms apart. Sixty hospitals each follow the whole log, and there is an S3 archive.
The machines have four cores, or eight at the two busiest hospitals and the archive. Their links carry 300 MB/s with CUBIC, and emulating that takes about one core of each.
Syncs, TLS and signatures are on, and payloads are random. The code is `5d873db`.

`kestrel-lab rehearse`, planned with `--duration 120s --replace-every 20s --restart-every 0 --expire 40s`, ran three times, alternately with
[the yardstick](../../compare/yardstick/README.md) and its `--pack 15 --stalled`. The yardstick moves the same bytes, and has no clients, state, index or archive.
Each run of Kestrel acknowledged and read back all of its 14.4 million appends.

| | Kestrel | Yardstick | Target | |
|---|---|---|---|---|
| Median wait | 118, 114, 114 | 59, 58, 58 | 1.4 times | **missed**: 2.0 |
| Worst second's p99, at the median replacement | 321 | 99 | 1.6 times | **missed**: 3.2 |
| … at each run's worst replacement | 377, 483, 541 | 105, 103, 118 | 300 | **missed** |
| … in each whole run, whose first seconds are the worst | 590, 569, 991 | | | |
| Worst window, at the median replacement | 0.87 | 0.96 | 0.96 | **missed** |
| … at each run's worst | 0.77, 0.70, 0.72 | 0.93 in all | 0.90 | **missed** in 17 replacements of 18 |
| Delivery: p99 | 958, 975, 999 | 292, 312, 312 | twice | **missed**: 3.2 |
| Delivery: the longest | 2,089, 2,949, 1,909 | 648, 800, 736 | 3,000 | met, barely |
| Cores, all acceptors and spares together | 11.3 | 7.2 | 1.3 times | **missed**: 1.6 |
| Cores, a hospital's node | 1.14 | 0.77 | 1.6 times | met: 1.5 |
| The archive's lag | 2,800 at most | | 5,000 | met |
| The archive's MB/s, in and out | 139, 155 | | 1.1 times the log's 132 | in met, out **missed** |

A later run of 80 s at `b8b120b`, on other such machines, was worse: a median of 132, worst seconds of 276 to 545, and windows of 0.78 to 0.85. The yardstick's median was 58.
Delivery is timed between machines whose clocks differed by some tens of milliseconds.
[The journal](../design/the-last-milliseconds.md) accounts for the difference from the yardstick, stage by stage.

### Slack

These are single runs, with the yardstick's figures in brackets. † marks `b8b120b` with one replica group fed by the acceptors, where the shipped code has three.

| | Median wait | Worst second at each replacement | Worst windows | |
|---|--:|--:|--:|---|
| One core kept busy on every machine | 170 (66) | 428 to 5,767 (115 to 136) | 0.40 to 0.91 (0.94) | **missed**; each backlog drained, and delivery took up to 6 s |
| Links of 180 MB/s † | 247 (70) | 725 to 13,763 (138 to 168) | 0.45 to 0.88 (0.95) | **failed**: see below |
| One hospital sends the whole peak † | 8,192 | 6,586 and 13,566 | 0.67 and 0.69 | **failed**: it sent 86,000 a second |

**Links of 180 MB/s are too thin for sixty replicas at the peak.** Every append was acknowledged and read back. But the two busiest hospitals waited up to 21 s,
delivery took up to 28 s, and the archive fell 39 s behind. One release took over 20 s, so the next replacement found no spare.

The lone hospital seems to be [held back in its one client](../design/the-last-milliseconds.md#one-hospital-with-the-whole-peak). That is not cured.

**Overload.** Offered 300,000 a second for 20 s, the log took 135,000 to 227,000 in each second. Waits were normal as soon as the backlog had gone, 27 s later.
Delivery took up to 72 s, the archive fell 29 s behind, and two hospitals had not read everything back when the run ended.

### One thing slow

In one run † with no replacements, an acceptor next to the leader had each fault in turn. The target is 1.5 times the worst second with no fault, which was 241.

| The acceptor | Worst second's p99 | |
|---|--:|---|
| has a link of 50 MB/s for 8 s | 270 | met |
| shares its cores with eight busy loops for 8 s | 365 | **missed**, barely |
| has a disk of 20 MiB/s for 8 s | 545 | **missed** |
| is paused for 4 s | 285 | met; it was level with the leader 1.5 s later, which **misses** 1 s |
| is killed, 2 s before the end | 213 | met |

In another run, a thin hospital and a paused one did not raise the others' waits. The thin one's own delivery took 8.5 s, and the others' was not timed apart from it.
With three acceptors dead the median wait was 250 to 530, and no backlog grew. The same faults at the leader gave 713 (thin), 245 (busy), 180 (slow disk) and 516 (paused).

An earlier data path, at `0ec0944`, **failed** its ten-minute rehearsal: it took 116,000 appends a second, and two hospitals' readers fell behind the archive's expiry.
[The journal](../design/rehearsal.md) has that run. Today's code has not had that rehearsal.

## On one machine

`compare/one-machine.sh` repeats these. They are medians of five runs of 12 s, at 120,000 random appends a second, with the range in brackets.
The machine has 32 virtual cores (AMD EPYC), one disk, and BBR. Acceptors sync to the disk; replicas and the bucket use memory.
The code is `59eb370`. **Most targets are missed.** [The journal](../design/one-machine.md) has what was tried.

On loopback, alternately with `6dd3518`, the first version, which had no signed packs and no index:

| | `6dd3518` | `59eb370` | Target |
|---|---|---|---|
| A replacement: worst second's p99 | 44 (37–52) | 54 (51–58) | a fifth more: **missed**, at 23% |
| … worst window | 0.966 (0.94–0.97) | 0.954 (0.95–0.98) | 0.96: **missed** |
| … median wait | 13 | 19 | |
| 100 appends a second: median wait | 3.5 (3.3–3.6) | 4.7 (4.5–4.8) | a fifth more: **missed**, at 34% |
| `--control`: worst second's p99 | | 50 (36–75) | |
| `--slow-other`: the same | | 100 (72–211) | half more: **missed** |
| `--pause-other`: the same, in four runs | | 163 (142–212) | half more: **missed** |

Five later runs of each, at `3fb191d`, had worst seconds of 49 (42–64) against 34 (29–45), which is 45% more, and windows of 0.947 against 0.972.

In the last two rows, the faulty acceptor is also a hospital's node, and a client waits 100 ms before it leaves a silent node. With the slow disk, the reader was 1.3 s behind.
A nearly idle append takes one hop more than at `6dd3518`, and its pack is signed and checked.
[Three runs of an earlier data path](replacement.svg), at `ffe4d32`, had worst seconds of 79, 74 and 76.

**The highest rate** is 264,000 a second (254–271), and etcd's is 67,000 (67–69). That is 3.9 times, and the target of three is met. These are four alternate runs, at `cdac551`.

With `--link 300 --replicas 8 --archive s3`, the whole-log reader shares one replica's link. All rows but the first add `--excuse-reader`, which sets `forward_none` at that replica.

| | Worst second's p99 | Worst window | The reader's lag |
|---|---|---|---|
| Target | 100: **missed** | 0.95: **missed** | 1,000: met only with `forward_none` |
| A replacement, without `forward_none` | 132 (107–147) | 0.92 (0.90–0.94) | 3,783 (2,534–4,108) |
| A replacement | 118 (98–368) | 0.92 (0.69–0.94) | 355 (338–457) |
| `--dead-leaver` | 114 (109–122) | 0.93 (0.91–0.94) | 410 (373–478) |
| `--thin-newcomer` | 130 (115–183) | 0.91 (0.89–0.94) | 319 (260–433) |

| Time until the last late | append | delivery |
|---|---|---|
| Target after a stall | 1,500: **missed** | 5,000: met |
| `--stall 500ms` | 2,023 (505–4,349) | 4,196 (2,164–5,498) |
| … with `--stall-leader` | 3,480 (467–4,231) | 4,337 (3,446–4,649) |
| `--dip 200`: every link at 200 MB/s for a second † | 799 (590–1,301) | 2,479 (964–2,842) |
| `--dip 100` † | 1,462 (1,128–3,462) | 3,202 (1,850–3,702) |

One append of 200 ms counts as late, whatever its cause. The load ends 5.5 s after a stall, so the longest times say little.

| A replacement on thinner links, MB/s † | 250 | 200 | 150 | 100 |
|---|--:|--:|--:|--:|
| Thousands acknowledged a second | 119 | 118 | 114 | 69 |
| Median wait | 45 | 60 | 120 | 4,161 |
| Worst second's p99 | 598 | 1,499 | 1,712 | 11,206 |
| The reader's lag | 611 | 3,050 | 7,079 | 9,504 |

The log is 132 MB/s, so links of 100 cannot carry it, and four of those five runs **failed**. † marks `cdac551`.

## Against etcd and NATS

This is `compare/run.sh 2 5` at `ac002e4`, with the earlier data path, on such a machine. The peers have no TLS, signatures, reader or bursts.

| | Kestrel, 7 acceptors | etcd 3.7.4, 7 copies | NATS 2.15.3 with syncs, 5 copies |
|---|---|---|---|
| Highest rate, thousands a second | 177, 189 | 48, 68 | 75, 79 |
| 100/s: median wait | 4.2, 4.4 | 2.3, 2.7 | 2.2, 2.4 |

## Conditions, lookups and HL7

The code is `56c8fb8`, on one quiet machine with 32 virtual cores (AMD EPYC) and one disk, over loopback. No run had a wrong answer.
A lookup then asked one node. It [now asks two](../bugs/client/bug-lookup-taken-on-trust.md), except at a bridge, and the second allows a certificate 5,000 a second.

**Conditions.** `kestrel-lab swap --rate 120000 --duration 12s --payload random` ran alternately with and without `--conditional`.
That gives half of the appends a condition, and a fifth of all appends were refused. The goal was a worst second within a tenth.

| Flags | Figure | No conditions | Half conditional | Medians |
|---|---|---|---|---|
| | worst second's p99 | 62, 48, 67, 56, 65 | 65, 54, 52, 55, 75 | 62 and 55: met |
| | median wait | 20.2, 18.6, 19.3, 18.6, 18.8 | 20.2, 20.4, 20.0, 18.9, 19.5 | 6% more |
| `--replicas 8` | worst second's p99 | 154, 72, 93, 108, 84 | 68, 114, 83, 74, 85 | 93 and 83: met |
| | median wait | 46.6, 24.1, 24.4, 25.1, 25.0 | 27.0, 26.4, 26.6, 25.3, 25.5 | 6% more |

Like runs differ by more than a tenth, so this shows no cost in the worst second, and no gain.

**The index at the peak.** `go test ./cmd/kestrel -run XXX -bench Index -benchtime 3600000x` watches one replica for 30 s.
In three runs its index was 160 ms behind the acknowledgements at the median, and 325 ms at most. It took 0.044 to 0.048 of a core. The goals were 1 s and 0.6.

**Finding a key's positions** from a cold cache has a p99 of 3.6 ms among 20 million entries, and 5.1 ms among 500 million. The goal was 10 ms, which a disk that is busy with writes misses.
That is `go test ./internal/index -run Measure -v -timeout 20m -fed N`, once each, on a busy machine with 32 virtual cores (Intel Xeon). The disk's host may have cached the files.

**Beside NATS.** This is one run of `compare/run.sh keys`: five copies of 20 million records of 100 bytes, ten for each of two million keys.
NATS has a subject for each key, and no TLS or signatures. Its lookup is one batched direct get. Kestrel's fetches each entry and verifies its receipt.

| | Kestrel | NATS 2.15.3 with syncs |
|---|--:|--:|
| A key's ten records, with the page cache dropped: median and p99 | 12, 20 | 74, 5,231 |
| The same again at once | 8.9, 15 | 68, 273 |
| Two racers on one key, until both are answered: median and p99 | 3.9, 7.6 | **2.0, 3.0** |
| Races with one winner | 300 of 300 | 300 of 300 |
| Conditional appends a second, with 1,024 in flight | 76,000 | 31,000 |

NATS was not tuned for so many subjects. Among 50,000 records, on the busy machine, its lookups were the quicker: a median of 3.2 against 5.2.

**HL7.** `go test ./cmd/kestrel -run XXX -bench 'Bridge$' -benchtime 100000x` sends messages of 1 KB on 500 connections, through one bridge, to seven acceptors.
It took 8,700, 8,600 and 8,000 a second when every patient was new, and 23,900, 25,300 and 23,500 with ten messages for each patient. The goal was 5,000.
`-bench Delivery -benchtime 2000x` delivers them, with later code. These are messages a second, in one run on a shared machine whose load average was about 50. Each message waits for a sync of the cursor:

| The listener answers | One connection | 32 connections |
|---|--:|--:|
| at once | 3,900 | 37,000 |
| after 2 ms | 290 | 7,400 |

## Readers, recovery and age

These were run on one shared machine, and in the simulator. [The journal](../design/readers-and-recovery.md) has every target with its command, and [bench.md](#eleven-years-old) those of an old log.
Most are met. These are **missed**:

- At the peak, an eleven-year-old log's p99 was 1.6 to 2.5 times a young one's.
- A newcomer checks old evidence at 1,500 blocks a second, so by our sums it needs two months for each year of the log, and the cluster is not healthy meanwhile.
- A replica takes 9% of a core at 1,000 appends a second, where the aim is 3%.
- With 1,024 readers at an acceptor, a replacement's worst window was 0.86, where the aim is 0.95.
- A late reader with no replica catches up at half of its spare link, and not at four fifths.
- On very thin links, the backlog after a loss of quorum drains at 60% of the best rate, because late packs are signed and sent again.
- Now and then a reader takes 0.6 s to get entries from another source, and the status's forecast of a newcomer's copying is rough.

## Not measured with today's data path

A run of over two minutes on separate machines, an aged log there, and a thousand machines.
The figures on separate machines are from before [eleven lanes became six](../design/one-way.md#six-lanes).

## Eleven years old

These are from one 32-core machine, which other work kept at a load of 35 to 480. [The journal](../design/age.md) says what they found.

| Aim | Command | Measured |
|---|---|---|
| a node with its disk starts in under 2 s | `kestrel-lab swap --aged` | 0.15 to 0.6 s before the load, and 0.3 to 1.2 s after it. Its files may have been in the page cache |
| once newcomers hold the state, the switch takes under 1 s | the same | 45 to 590 ms. With their fetch of the state over loopback, 0.5 to 2.0 s |
| with a recent anchor, a receipt is under 1 MB | the same | 612 KB, over 90 charters after an anchor; 10 KB just after one. So anchor at least every 140 charters |
| and a first append takes under 0.5 s | the same | 25 to 57 ms. At 5 Mbit/s (`new-client --anchored`) it takes 1.4 s |
| with no anchor, a client at 5 Mbit/s gets there, shows progress, and does it once | `kestrel-lab new-client --kill-after 30s --writer w` | killed after 30 s, and done 303 s later, with at most 2.6 s between lines of progress. It took in 206 MB for a lineage of 189. Its next append took 0.18 s and 69 KB |
| a hospital has 100,000 writers at once | `go test ./cmd/kestrel -run HundredThousand` | all in flight behind a frozen majority, and then through the death of the hospital's node; each wave took 0.7 to 2.6 s |
| | `kestrel-lab swap --clients 1 --writers 100000` | median 10.2 ms and p99 27 ms; with 60 writers, 8.8 and 29 |
| a fork across anchors is attributed after every node is erased | `kestrel-lab fork --attack across-anchors --keep DIR` | the liar is named from two receipts and the published lineage. That log is short: an audit of 40,000 charters takes 29 s and 700 MB |

`new-client` runs the `kestrel` on the path, or the one that `--kestrel` names. It needs [the kernel's shaping](../../docs/develop/bench.md#real-links-replicas-and-an-archive).

An aged log's figures should be within a tenth of a young log's. These are pairs of `kestrel-lab swap --rate N --duration 30s`, one after the other. Each cell is aged / young.

| Rate | Median, ms | p99, ms | Worst second, ms | Worst window | Processor, s a million | Load average |
|--:|--:|--:|--:|--:|--:|--:|
| 20,000 | 14.3 / 15.4 | 24 / 29 | 32 / 45 | 0.98 / 0.97 | 377 / 328 | 96 / 77 |
| 20,000 | 16.5 / 16.1 | 33 / 129 | 47 / 207 | 0.96 / 0.86 | 327 / 301 | 66 / 68 |
| 20,000 | 14.8 / 16.0 | 30 / 40 | 47 / 53 | 0.97 / 0.95 | 355 / 304 | 52 / 51 |
| 120,000 | 19.3 / 16.9 | 155 / 63 | 276 / 161 | 0.86 / 0.86 | 77 / 76 | 85 / 93 |
| 120,000 | 30.7 / 21.0 | 247 / 139 | 352 / 247 | 0.69 / 0.91 | 69 / 71 | 175 / 152 |
| 120,000 | 52.7 / 34.0 | 627 / 381 | 786 / 590 | 0.73 / 0.70 | 64 / 61 | 107 / 141 |

At 20,000 a second the waits meet the aim. Processor time is 9 to 17% higher, and includes the newcomers' check of the old evidence.
**At the peak the aim is missed**, on a machine too busy to tell age from noise. A fourth aged run there, with a profile and a load average of 230, had a p99 of 2.9 s.

## Replicas

**On a virtual clock** (`go test -v ./internal/replicate`): 130 MB/s, links of 180 MB/s and 2 ms, and no processors or TCP.

| | Longest wait for a body | The acceptors send replicas the log |
|---|--:|--:|
| 8, 24 and 35 replicas, from idle to the peak at once | 0.04, 0.07 and 0.11 s | 1.0, 1.0 and 2.0 times |
| 8, steady, with three acceptors dead | under 0.1 s | 1.0 |
| a replica or an acceptor dies, lags or lies | under 0.9 s | 1.0 to 1.1 |
| the replicas' links fall to a fiftieth for 2 s | under 0.1 s, 8 s later | 1.0 |

With the background rate set to the whole link, a newcomer copies history at 164 MB/s over an idle link, and at 42 of the 50 that the peak leaves. Its link's queue stays
under 20 ms. The first row is from `7736926`, and the rest from `ae81fb5`.

A replica takes 9% of a core at 1,000 appends a second, which **misses** the target of 3%, and about 1% when idle. [The journal](../design/readers-and-recovery.md) has the command and the cause.

[An earlier section](#on-separate-machines) has the peak on real processes. The figures below are from one 32-core virtual machine, and **an earlier data path** (`0ec0944` or before). They have not been taken again.

| Target | Measured | |
|---|---|---|
| 1,000 nodes follow, through a replacement and the loss of a tenth | every check passed at 2 appends a second, but the machine was overloaded: delivery p99 3.1 s | slow |

`kestrel-lab scale --nodes N --rate R` makes them. [The journal](relay.md#the-last-figures-of-this-relay) has the earlier relay's runs on separate machines.
