# The packer keeps and allocates less for each entry

## The problem

In a profile of one node that packs the whole peak, the heap was the largest single cost. There were three causes.

- A chain dropped its first answered entry by slicing past it. The array still pointed at the entry, and so kept alive all the entries that had arrived with it.
- Decoding a request made one allocation for each entry.
- A stream remembered 4,096 idle writers. With 10,000 in turn, nearly every append parked a writer and took one back.

## The choices

**Decoding.** A prototype made one copy of the whole request, and pointed the entries into it. But the packer's quota counts only unanswered entries, so one small entry that waits
could keep a whole request alive. Neighbours now share at most 16 KiB. Charging the quota for a request until its last answer was rejected: an entry that waits for a gap would hold back the one that fills it.

**Idle writers.** The prototype raised the limit fourfold for every stream. That also let a stream remember four times as many failed writers, and memory grew with the number of streams.
Now eight streams of a packer may remember 16,384, first come first served until they close, and only while few of their writers have failed. The bound on failed writers is as it was.

## Counts

From `BenchmarkChains` (10,000 writers, 3,000 requests of 300 entries) and `BenchmarkDecodingARequest` (300 entries of 1,100 bytes). One run each.

| | Before | After |
|---|--:|--:|
| idle writers: allocations for an append, in the chains | 3.02 | 0.04 |
| … live heap, MB | 1.7 | 1.8 |
| busy writers: allocations for an append, in the chains | 0.55 | 0.54 |
| … live heap, MB | 10.8 | 7.3 |
| allocations to decode a request | 311 | 25 |

The benchmarks cover these parts alone, and not a whole node.

## Time

`7c164ea3` took turns with its parent, with one client's 120,000 appends a second at one replica, a second replica, two stores and no replacement. The host was short of processors, so both fell seconds behind.
The nodes took 153, 152 and 154 µs for an append, against 171, 169 and 171. The worst seconds were 3.5, 3.2 and 3.9 s, against 5.4, 4.9 and 5.1.
