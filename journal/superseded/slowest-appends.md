# Where the slowest appends spent their time

**Problem.** At 120,000/s the worst second's p99 was 50 to 176 ms on one machine, with or without a replacement. We blamed the bursts, and
had not looked further. A CPU profile was flat, and said nothing about waiting.

**How we looked.** A throwaway build stamped each batch and block at every step, in every process, and a script joined the stamps. Unless it says
otherwise, every figure here is measured on one 32-core virtual machine, in single 6 s runs of `kestrel-lab swap --payload random --rate 120000`.
Single runs on a shared host mislead, so each change was kept only if the stamps also showed why it helped. `git show 6dd3518:docs/reference/performance.md` has the repeated runs.

This is an append's way after the changes below, in ms:

| Step | Median | p99 |
|---|--:|--:|
| the generator is late | 0.3 | 2.0 |
| the client waits to send (by subtraction) | 1.5 | 3 |
| from the gateway to a majority | 0.5 | 1.4 |
| until the leader orders it | 3.0 | 5.8 |
| until the fourth acceptor has the block | 0.6 | 1.9 |
| … waits for the sync before it | 0.1 | 3.2 |
| … writes and syncs | 2.0 | 7.7 |
| votes, and the certificate | 0.5 | 1.7 |
| until the gateway has committed | 0.8 | 2.7 |
| client to gateway and back, with verifying | 1.6 | |

Half of the median is pacing, which we choose. Most of the tail is the one disk that seven nodes share: a burst asks it for 1.8 GB/s.

## What helped

**Huge pages under the journal's buffer.** A direct write reaches the disk in as many pieces as its memory is in. Seven bare writers, each syncing every write:

| Write | Small pages, MB/s | Huge pages, MB/s |
|---|--:|--:|
| 512 KiB | 1,516 | 2,069 |
| 2 MiB | 1,584 | 2,427 |

We had taken 1.6 GB/s for the disk's limit, and built our explanation of the misses on it.

**Fewer messages.** A node's cost was mostly by the message: about 95,000 context switches a second among the nine, at some 25 µs each. Two runs each:

| A request, a batch and a block every | CPU-seconds a million | p50, ms | p99, ms |
|---|---|---|---|
| 1, 1.5 and 3 ms (before) | 125, 120 | 12.8, 10.6 | 126, 31 |
| 2.2, 2 and 3 ms | 110, 110 | 11.5, 11.0 | 44, 32 |
| 2.2, 2 and 4 ms | 102, 103 | 12.5, 12.8 | 42, 32 |
| 1, 3 and 4 ms | 99, 106 | 12.6, 14.1 | 29, 46 |
| **3, 2.5 and 4 ms** | 97, 93 | 14.1, 13.2 | 32, 36 |

The p99s do not tell them apart. We took the cheapest, for the sake of four-core machines, and pay 2 ms of median for it. A quiet log pays nothing, since every pace
allows a burst. A client's pace is slower than a gateway's, so that one client's entries do not wait twice.

**Eight processors a node, not four.** A thread that waits for the disk holds one. The worst second was 26 and 35 ms with eight, and 40 and 44 with four.

**The load generator's garbage.** Its heap was small, so it collected over ten times a second, each time stopping 32 threads. With a ballast, and its pages touched
beforehand, the worst second went from 136 and 39 ms to 26 and 35. *That part of the gain is in the measuring, not in Kestrel.*

**Receipts.** Each entry's whole Merkle path was 30% as many bytes as the entries. Neighbours share nearly all of it, so a gateway now sends only what differs: by
arithmetic, two hashes for ten. One proof for a whole set would be smaller yet, but a client would need the hashes of entries that it has given up on.

**A leader whose process has ended.** Its machine refuses a connection within 10 ms, and its silence takes 250 to show. Acceptors now take a refusal for silence. A majority must
still miss the leader, so a false one deposes no one. The longest gap went from 314–712 ms to 118 and 145. A machine that loses power still takes the 250 ms.

## Across sites

These are on nine four-core virtual machines in seven sites, 5 to 40 ms apart, and one of eight cores for the load.

**One stalled link stalls a gateway.** A gateway can answer only from a whole block, so it needs every other gateway's batches, and there are 42 such links. We cut one direction
of one link for 0.4 s, four times in a run, and took the worst second's p99 after each:

| An acceptor asks for a second copy after | The leader passes on at most | p99, ms | Worst window |
|---|---|---|---|
| 50 ms | 16 MB/s | 967, 475, 913, 326 | 0.69 |
| **20 ms** | **62 MB/s** | 151, 175, 237, 188 | 0.93 |

The old limit came from [a collapse](data-path.md#when-to-order-a-batch), and we had overcorrected: it was below what one busy link carries. Answering from hashes alone, which the
leader could send cheaply, was only reasoned about. A client could then hold a receipt for an entry that its gateway cannot yet read.

**A slow gateway kept its writers.** Clients left a gateway only if it fell silent. In one run a gateway behind a slow link answered ever later, up to 1.6 s, while the others took 80 ms.
So `5a1bef5` had a gateway say when it was 20 blocks behind the leader, and its writers move. We reasoned that only a minority can be behind, so that there could be no storm.
**That was wrong, and `b13afda` removes it.** With 60 clients at 120,000/s on a local network, both runs collapsed 2 to 4 s after a replacement: p99 0.5 to 3 s, and worst windows of 0.68 and 0.88.
The same machines without it gave 40 to 45 ms, and 0.96 to 0.98. Our guess is that a different minority is behind from moment to moment, and that each move's resends and added load put the next gateway
behind. Seven clients on one machine had shown nothing. Clients [now race a slow gateway](busy-links.md#racing-a-gateway-that-lags) instead.

**The load machine was the bottleneck of the measurement.** On a local network no gateway took over 25 ms in a calm second, yet clients saw 50 and more: one link carried all the writes
and a reader of the whole log. `bench --read-later` takes the reader off it.

**Still open: a lagging acceptor catches up slowly.** After the leader was cut off, the acceptors that lacked its last blocks fetched them one reply at a time while the log ran on. One was 2 s behind
before it recovered, and kept its writers throughout. Fetching from several nodes at once, as replicas do, seemed the next thing to try, but [other changes](busy-links.md) did more.

## What did not help

| Tried | Result |
|---|---|
| Touching 250 MB of a node's heap at its start | worst second 30 and 42 ms, against 26 and 35 |
| … in huge pages | 3% less CPU, and no better waits |
| A timer slack of 0.5 ms, to calm the Go runtime's monitor thread, which is 23% of a nearly idle node | 13% fewer context switches, and the same CPU |
| Two processors a node | as many context switches, and the same CPU |
| One processor, nearly idle | p50 5.5 ms against 4.9, and p99 22 against 7 |
| CUBIC for BBR, with 32 MB of send buffer, across sites | worst second 565 ms, against 340 |

Only reasoned about: verifying with tables made for each acceptor's key, about three times as fast, which would take `ledger` beyond the standard library; and running the core and
the sockets on one thread. Nearly idle, an append takes seven network hops and 14 signatures in a row against etcd's four and none, and neither would close that gap alone.
