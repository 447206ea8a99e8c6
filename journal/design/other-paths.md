# The other paths: Python, receipts, pages, an idle node, and the peers

[The first trials](processor-trials.md) left four paths short of their targets. `compare/paths.py` now times them, and checks every answer.
Unless marked, figures are from three virtual machines with 32 cores. The first had a quiet host. The second's turned busy in its third round, and the third's was busy throughout:
its cores waited for the host about as long as they ran, and neither this code nor the code before it could carry the peak there. Figures from a busy host are marked †.

| | Before, on the first | On the second | On the third† | Target |
|---|---|---|---|---|
| Python, entries a second | no batch append | 14,100, 14,400, 5,700† | 9,400, 8,800, 8,200 | 10,000 |
| `append --receipts` | 7,300, 5,000, 6,000 | 13,700, 11,900, 4,300† | 6,300, 6,400, 4,200 | 10,000 |
| An idle follower, % of a core | 5.9, 5.5, 5.4 | 2.4, 2.3, 3.5† | 3.0, 3.2, 3.4 | 2: **missed** |
| An idle leader | 6.6, 6.4, 6.4 | 4.1, 3.9, 5.7† | 4.6, 4.9, 5.0 | 2: **missed** |

## Python

These steps were timed on three cores that the client shared with seven nodes, in µs an entry.

| Design | In all | Python's own |
|---|--:|--:|
| `AppendBatch` with receipts, checking each commit and pack once | 233 | 88 |
| with acknowledgements, shared steps of paths cached, and names checked by a regular expression | 100 | 49 |

The first needed no change to the API, and the guess was that it would just do. But each receipt repeats its payload, pack and commit, as JSON inside a JSON string.
An acknowledgement is the proof that a stream already gives. Python checks each entry's path to it, from the bytes that it sent.
A node of `0161e2d` refuses the new field. Python then asks it for receipts and checks each in full, at 770 µs an entry.

The node then spent a quarter of its time going through the request twice more: to count its elements, and because base64 had spelt `null`. Both now skip the payloads. Their gain was not timed alone.
Client and node still take turns. Two calls in flight might nearly double the rate, and were not built.

## Receipts

The disk writes 2 GB/s, and 10,000 receipts are 200 MB. So the limit was the syncs. All but the first row share the encoding of the lineage.

| On the first machine | A second |
|---|---|
| before: 64 at a time, each made, written and synced | 7,300, 5,000, 6,000 |
| the same, with the lineage encoded once | 5,800, 5,900, 5,400 |
| … and a lock around each creation | 4,100, 4,800, 4,800 |
| … and 256 at a time | 4,900, 5,500, 5,300 |
| the lock; write all and start their writeback, then sync each | 11,300, 10,300, 10,900 |
| the lock; write all, then one `syncfs` | 13,300, 11,200, 11,200 |

The guesses were the encoding, which was over a quarter of the profile, and threads spinning on the folder's lock. Neither was the limit. The shared lineage stays for machines with few cores.
The likely cause is that each sync writes the folder's and the inode table's blocks, which the next creation dirties again. That is reasoned, and only ext4 was tried.

The fifth row was kept, with one goroutine creating the files in place of the lock. Each file stays open until its own sync, so no write error is missed.
`syncfs` gained little, waits for other programs' writes, and does nothing on some file systems.

## An idle node

A follower was woken some 290 times a second, and most of its time went to the scheduler and the runtime's monitor thread.
Each row adds to the one above. The first figures are from three cores of a busy machine, where a wake-up costs less.

| % of a core: follower; leader | Three cores | The first machine |
|---|---|---|
| before | 3.2; 4.0 | 5.6; 6.5 |
| the core ticks once a heartbeat | 2.8; 3.8 | |
| polls wake together | 2.2; 3.2 | |
| a follower ticks on the leader's heartbeat | 2.0; 3.1 | 4.1; 6.2 |
| peers' sockets use raw system calls | 1.8; 2.8 | 2.5; 4.1 |

Heartbeats and timeouts are as they were. In the simulator, over 100 seeds, an idle cluster replaced a silent leader in 241 ms on average, against 248.
At first a starved core rested too, which let part of each pause count as time that it ran, and `TestStarvedNodesKeepTheirLeader` failed.
A stretched core now keeps its short ticks. Over 240 seeds of that test, 72, 151 and 191 still see an election, and the same three do with no resting at all.

What raw calls do at the peak is not settled. On a quiet host the median wait was 27.6 and 31.4 ms, against 27.4 and 26.1. On a busy one the cost was 92, 109 and 100 processor-seconds a million, against 97, 97 and 114.

What is left is messages. A follower takes about 90 a second: 20 heartbeats, 48 pings and echoes of the body fetcher, and 24 of head gossip. The leader takes 120 answers to its heartbeats in place of the 20.
Fewer of any would find a dead node, a cut link or a fork later.

## Pages in JSON

Nothing was changed. The script reads 100,000 entries from each of seven nodes, with Python parsing each page before it asks for the next.
The slowest node gave 49,000 in the first machine's first run, and then 85,000, 70,000, 75,000, 87,000 and 84,000. On a busy host it gave 63,000, 66,000 and 55,000.†
The earlier miss was a first run too. A virtual machine is slow the first time that it touches a page, which may be the cause, but that is not shown.

## etcd and NATS

`compare/run.sh settings 3` ran once, on the second machine. The first two runs of etcd were that machine's first, so the script now warms it.

| etcd 3.7.4, seven members | Thousands a second | NATS 2.15.3, five, syncing | Thousands a second |
|---|--:|---|--:|
| 16 batches of 512; `GOMAXPROCS=8 GOGC=200` | 40 | 16 atomic batches of 1,000; `GOMAXPROCS=6 GOGC=400` | 74 |
| batches of 1,024 | 58 | 48 batches | 74 |
| 48 batches | 72 | `GOMAXPROCS=12 GOGC=800` | 69 |
| 64 batches of 128 | 79 | fast ingest | 57 |
| `GOGC=800` | 67 | | |
| `GOMAXPROCS=4 GOGC=400` | 72 | | |

`compare/run.sh 3 5 highest` then fell on the busy host, whose load changed from one run to the next. **It supports no ratio.**

| Thousands a second† | Rounds |
|---|---|
| Kestrel | 62, 77, 232 |
| etcd, 16 batches of 512 | 40, 52, 68 |
| etcd, 64 batches of 128 | 40, 62, 75 |
| NATS | 41, 73, 66 |
| one hospital, as fast as it can | 54, 119, 70 |
| one hospital, offering 120 | 71, 119, 73 |
