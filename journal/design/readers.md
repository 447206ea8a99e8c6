# Readers that keep up, and leave appends alone

Independent checks found three faults. A live reader stalled for 2.5 to 3 s when its node went silent, and across sites fell 25 s behind.
Reading the last few entries moved and hashed a whole block. And many readers at one acceptor cut its appends to under half.

Cluster figures are from `kestrel-lab swap --payload random --duration 8s` on one 32-core machine that ran nothing else, with all nodes and readers on it.
Its host was busier in some runs than in others, so only large differences mean anything.

## A short read

An outline says which pack holds each position, whose hospital it is, and the hashes of its keys. So a node picks the packs before it
reads or gathers any body. For a block of 60 packs of ten 1 KB entries (`TestAShortReadGetsOnlyThePacksThatItNeeds`):

| Read | Bodies read | Response |
|---|---|---|
| the whole block, which every read used to cost | 60 | 677 KB |
| two entries, as an outline with their packs | 2 | 55 KB |
| one entry, with a proof of its own | 1 | 2.7 KB |
| one key | 1 | 2.8 KB |

The outline is most of the second row, so the client asks for a proof for each entry when it wants up to 128. The node still reads the block's outline.

## Choosing nodes

| Option | |
|---|---|
| a shorter timeout | A 1 MB page takes 1.6 s at 5 Mbit/s, so a thin link would never finish one. Reasoned |
| always read from two nodes | Twice the bytes, on the links that are short of room. Reasoned |
| count bytes, not pages; ask another node where the log ends before leaving; split the range only when late | Chosen |

The node sends a sign of life every 150 ms. The reader counts time only while it waits for the network, so a slow caller, a pause or
a lack of cores is not blamed on a node. It leaves only for a node that has just answered, so it does not thrash when its own link is down.
A node's word on where the log ends is a hint, which can make the reader leave that node and nothing worse.

With stand-in nodes and a block every 10 ms, on a busy machine, five runs each:

| The node | Another is read from after |
|---|---|
| goes silent | 400 to 420 ms |
| sends a page each 100 ms | 397 to 471 ms |
| says that it is being replaced | 65 to 108 ms, with no pause in delivery |

The slow node at first had the silent one's 400 ms, and was left after 620 to 660: its slowness takes two pages to show.

At 120,000/s with `--link 250` and no replicas, so that one reader takes the whole log from the acceptors, the longest time from an append being due to its delivery:

| Event | Longest delivery |
|---|---|
| two replaced, the reader's node among them | 0.8 to 1.1 s |
| `--source kill` | 0.7 s |
| `--source pause` | 0.7 s; 1.9 s when that node also led |
| `--source thin` | 1.6 to 3.6 s, **over the 3 s aimed for** in two runs of four |

In those thin runs the appends themselves waited 1.0 to 3.5 s, since the thin node was also the busiest hospital's home. Delivery was at most 0.6 s later.

## Readers at an acceptor

The first idea was a fixed rate for readers. But a cluster with no replicas has one honest reader that needs 130 MB/s, and the node does not know its link's speed.
So each page waits for the rate that the gatherer measures as spare, by the delay of pings. Beyond 512 open reads, or 64 waiting pages, reads are refused as busy.

`--readers 1024` has that many ask one acceptor, from half way. The cells are the worst second's p99 of appends in ms, and the worst window.

| | 60,000/s, `--link 90 --replicas 8 --archive s3` | 120,000/s, `--link 250`, no replicas |
|---|---|---|
| no such readers | 225, 0.93 | |
| no limit | 1,573 to 3,834, 0.50 to 0.82 | 1,982, 0.67 |
| the spare rate | 177 to 274, 0.91 to 0.92 | 963 to 1,851, 0.58 to 0.74 |
| and standing aside while the node's copies of packs queue | | 659 to 1,860, 0.67 to 0.85 |
| the spare rate, and 24 MB/s for a crowd (kept) | | 89 to 352, 0.83 to 0.94 |

We expected the spare rate to be enough, and in the right-hand column it was not: the readers got 150 MB/s while appends fell. Standing aside did not help, and was removed.
The likely reason, which we did not confirm, is that makers see a full link and take their packs to other acceptors. The node then looks calm, and gives its readers still more.
So a crowd gets a small fixed rate while the log grows, and a few readers get whatever is spare. In the three runs of the last row, appends kept
99% of their rate or more over the seconds with readers; the 352 ms came before the readers began. The price is that more than eight readers at one acceptor share 24 MB/s.

The spare rate also made a single live reader 0.3 to 0.4 s late every second. The gauge forgot its rate whenever nothing had had to wait for it. It now stays awake under a
steady caller, and at 250,000/s with no cap the median delivery is 93 ms, against 82 with no limit at all.

## From a time

Blocks' times never fall, so a node finds the start by bisecting its evidence. It sends the commit of the last earlier block. The client checks that this block is too
early, starts at its end, and passes over any entry that is still too early. So a lying node can cost time, and cannot hide an entry.

## The rules in full, which the manual shortens

### Reads ([api.md](../../docs/use/api.md))

A read starts at a position (`from`), some entries before the end (`last`), or a time (`since_unix_ms`, or `kestrel read --since`). Each entry
comes with its block's time, which is the leader's clock and never falls. A node reads only the packs that hold the entries asked for.
A page that follows from a time that has yet to come waits for 20 s, and is then unavailable. If such a stream breaks before its first entry, give the time again.

The Go client verifies every entry, and where a read since a time starts. It prefers its own hospital's node. It moves when its node
is being replaced, or has been silent or too slow for 0.3 s, and comes back when it can. While it is behind and its node is
the limit, it reads from up to four nodes at once.

An acceptor puts appends first. Its readers share what the appends leave of [its link](../../docs/operate/deployment.md#links), and a crowd of them 24 MB/s. Beyond that they wait, or are refused as
busy. Read at your hospital's own replica, which has no such limit.
