# A hospital's node holds only its own patients

## The problem

Every hospital's node held the whole log. At the peak that is 132 MB/s in, and any hospital could read any patient.
The targets, at 120,000 a second with sixty hospitals: a median hospital takes in under 15 MB/s, uses under a third of a full replica's processor time, and has its patients' orders within 500 ms at p99.
No source may hide a cancellation. [scale.md](../../docs/design/scale.md#scoped-nodes) describes the result.

## Where the sets of patients live

A source must answer "is H owed this entry?" for any block, old or new, and the answer may rest on an entry from a year before. Only the last option was built. The others were judged on paper.

| Option | Why not |
|---|---|
| Ask the index of keys | Its rows have no origin, it has a retention, and a recovery deletes it |
| The asker shows its earlier entry | A scoped reader at a full node has none to show, and the node itself still needs its set to know what it is owed |
| A map in memory, saved now and then | 60 million patients would take 3 GB on every node. The last time alone cannot judge an old block |
| A third Pebble table | The simulator cannot run Pebble, so the rule would have been left out of it, as the index is. A row for each entry is 217 GB a day at the peak |
| **Sorted runs of visits** | Following the log reads nothing from the disk. A question reads one page of each run, and a scan keeps 4 bytes of each of one hospital's keys in memory |

A visit first joined entries that were up to one period apart. That is the least to store, but the period can change, so two nodes would have joined differently and their copies would never agree.
A fixed gap makes the rows the same everywhere. It is half a day, and not a whole one, so that a copy can cut a visit in two and still be exact under a period of one day.

A copy takes two hospitals' word. A union of two copies would let a liar stall the node for good, by naming a patient whom no honest source will serve. An intersection would let it hide one. So the pages must agree.

## The limit on gaining patients

A plain token bucket at the source fails after a restart: every patient looks new, and an honest hospital waits for hours.
Charging at the claim, in the log's order, needs a lookup for each entry on every acceptor, and misses a hospital that claims ids before anyone has them.
So a patient is charged when first served, to a slot counted from when the visit began. Old patients use old slots.
The cost is that each source counts alone.

## Measured

**The peak, on the virtual clock.** A throwaway story in `internal/lab/sim/whole`: 120,000 random entries of 1 KB a second from 10,000 writers at sixty hospitals, with the load's shared patients, round trips of 4 to 28 ms, and no archive.
Fourteen hospitals around the median had scoped nodes on links of 30 MB/s, each with a reader. One had a full replica, and the rest gateways, to fit in memory. Two seconds were measured, once.
Processors were free, so the waits have no queueing in them. Processor time is from a profile with a label for each node, and leaves out the kernel, the collector and the index.

| | A scoped node | The full replica |
|---|--:|--:|
| MB/s in | 7.5 to 7.9 | 137 |
| MB/s out | 4.4 to 6.7; 19 to 21 with two children | 31 |
| cores | 0.25 to 0.41; median 0.36 | 0.92, and 0.38 more as the others' source |
| other hospitals' orders: median, p99, longest | 165, 241, 271 ms | |

So the ratio is 0.39, and the target of a third is not shown. The kernel's copying would count against the full replica, and the index against both.
Of a scoped node's 0.36 cores, 0.10 is the replicated state, 0.05 decoding outlines, 0.05 the sets, and 0.03 judging blocks. An acceptor spent 0.045 on the sets. No run was saved or merged in those two seconds.

**Real processes,** on four busy cores of one machine, once each, with every answer right:

| Run | Appends: median, p99 | Other hospitals' orders: median, p99 |
|---|--:|--:|
| `swap --scoped 4 --replicas 1 --rate 4000 --archive s3` | 36, 85 ms | 118, 243 ms |
| `rehearse`, eight scoped hospitals at 12,000 a second, with a replacement and a restart; the load average was in the hundreds | 99, 729 ms | 231, 815 ms |

In the second the median scoped node used 0.10 cores and the full replica 0.18. At a tenth of the peak, checking certificates is the largest part of a scoped node's time.

**Each change alone,** from profiles of `BenchmarkABlockOfThePeak` on one core, in ns for each entry of the log. Old and new ran alternately, three times each.

| Change | Part | Before | After |
|---|---|--:|--:|
| comparing keys as words | saving runs | 590 to 610 | 440 to 460 |
| parsing a block's keys once | following, and judging twice | 790 to 850 | 640 to 710 |

What is left is spread over hashing, sorting and parsing. Halving all of it would save about 0.04 cores. The replicated state, which a scoped node applies in full, is the larger part.

## What went wrong

- **A recovery leaked.** Its file holds the last entries of every patient, and `node recover` wrote them to a scoped node's disk. A first trial missed that, because its planted entry was older than the file. The registrar now writes a copy without entries, and a scoped node strips the other.
- **A recovery would have lost the sets** of each node whose folder it set aside. They are now moved to the new folder.
- **A short answer was first taken for a fault.** But an origin that is a few blocks behind its asker answers short quite honestly, and its load would have gone to the acceptors. Short answers now share one timeout.
- **Old entries came at 1.3 MB/s** in the simulator, since a source reads the archive a block at a time. A range is now asked for in eight parts at once, and origins are asked for as long as they are likely to have the pack. A smaller story then gave 7 to 10 MB/s.
- **The load's marks could not time delivery.** One key that all hospitals write would have connected every node to every other. Each entry on a shared patient carries its due time instead.
- **The simulator's story was too kind at first.** An erased node took the past from its scoped neighbours, so two planted bugs went unseen. It now starts alone. Bodies that ride in old blocks were still caught in only one run of three, so `internal/history` tests that directly.

## In detail, at protocol version 9

### What a scoped node is sent

An outline gives each entry's origin and the hash of its key. So the node works out for itself which positions it is owed, and its source works out the same.

| | What happens |
|---|---|
| Outlines | They come down the relay. The parent takes out any bodies that ride in them. Full nodes read old outlines and headers from the archive for it, since it has no credentials for that |
| Entries | Ten times a second it asks for the new positions, with their Merkle paths: first of the node that signed the pack, then of full replicas, then of acceptors. A source checks each position against the rule |
| A source that omits or forges one | The node logs that, asks the next at once, and asks the liar last for a minute. It also asks the next after 250 ms of silence |
| Reads | A reader gets nothing past an entry that the node lacks. What its disk no longer has, it fetches again |
| Other peer messages | It is sent no proposal, pack, body or attestation. That rests on the certificate of the connection, and not on the node's word |
| Copies | It is in no replica group, archives nothing, and is never counted as a copy. Its retention drops whatever the acceptors need not keep |
| A recovery | It takes `scoped-recovery-N`, which has no entries. Its folder can supply outlines and its own hospital's packs |

## How a scoped replica gets its entries

An outline gives each entry's origin and the hash of its key. So the node and its source each work out which positions it is owed.

- It asks for those entries, with their Merkle paths, ten times a second. If a source omits or forges one, it asks the next.
- A reader gets nothing past an entry that the node lacks.
- Its certificate keeps peers from sending it any proposal, pack or body. It has no credentials for the archive, and never counts as a copy.
- A recovery gives it `scoped-recovery-N`, which has no entries.

The visits are kept for good, because the rule may look back further than any disk does.
