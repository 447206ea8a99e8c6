# The layout of the disk

Figures are from one 32-core virtual machine, shared with other work that kept half or more of its cores busy.

## One journal for everything on the path of a vote

A promise and a charter are written in the middle of a replacement at peak load, and a crash must keep a prefix of the writes.

- A file each for the memory and the charters: two or more extra syncs, and an order to keep between files.
- Every write as a record in one journal. Chosen: they ride on the sync that the next block needs anyway, and the prefix comes
  free. The price is that the memory is repeated in each segment, and the charters copied out later.

Both reasoned only. Snapshots stay outside, since they can be megabytes.

## Telling rot from a torn tail

A synced offset in each record says that damage is rot, but not what was lost, and only some losses may silence a node. So each
record also counts the memories and blocks before it. Of about 1,200 single flipped bits over two small disks, 39 silenced the
node, and none left it speaking from a wrong memory or tip. Each of 568 simulated crashes left a prefix of the writes.

## Tables by height, not an index for each segment

Backfill arrives downward, repair arrives anywhere, and a block's commit may be in a later segment than the block. With an index
for each segment, a lookup must choose among overlapping files. A table with one slot for each height takes writes in any order
and needs nothing in memory. Evidence uses the same code. It costs the bytes that a chain could derive: 286 a block, not 145.

`BenchmarkOpen`, with 64 KB blocks and the same 8 MB after the last checkpoint, after a clean close:

| Blocks | Segments | Open and close | Heap kept by the store |
|---|---|---|---|
| 1,024 | 0.07 GB | 29 ms | 35 KB |
| 10,240 | 0.7 GB | 40 ms | 36 KB |
| 102,400 | 7 GB | 42 ms | 47 KB |

After a crash there is also up to a quarter of a second of journal to replay.

## Direct or buffered, appended or reused

`BenchmarkWrite`: seven stores on one disk, each syncing 240 KB blocks one at a time. Six runs of each, between other work.
The store has reused its files and written them directly since `c426129`. `634d97b` added the benchmark, which builds the other three ways around it and still does.

| | MB/s in all: median (range) | p50 of a sync, median | System CPU for 3.4 GB, one run |
|---|---|---|---|
| append, buffered | 1,045 (674 to 1,350) | 1.56 ms | 6.3 s |
| append, direct | 1,186 (265 to 1,240) | 1.35 ms | 3.4 s |
| reuse, buffered | 1,294 (794 to 1,686) | 1.23 ms | 6.0 s |
| reuse, direct | 1,228 (611 to 1,437) | 1.21 ms | 2.9 s |

The guess, from raw writes on a quiet disk, was that reuse would nearly double the rate. Here the differences in rate are within
the noise. What does show is that direct writes take half the system time, so they were chosen; the cost is that a reader more
than 32 MiB behind reads from the disk. Reuse was kept because it is a dozen lines and the medians lean its way. Filling new
files with zeros in advance would give a growing log the same, for twice the writes. It was not tried until [much later](the-last-milliseconds.md#blank-files).

The four were later run on a whole cluster, on a quiet machine of the same kind: `8bb38c6` without `vfs.Direct` in `newSegment`, without the reuse in
`release`, or without both. These are three 8 s runs each of `kestrel-lab swap --control --payload random --rate 120000 --retain 256MiB`.

| | p50, ms | p99, ms | Worst window | CPU-seconds a million |
|---|---|---|---|---|
| append, buffered | 19, 14, 18 | 114, 80, 109 | 0.90, 0.91, 0.87 | 128, 124, 125 |
| append, direct | 13, 15, 20 | 83, 160, 134 | 0.91, 0.84, 0.85 | 122, 124, 124 |
| reuse, buffered | 11, 12, 12 | 44, 76, 52 | 0.95, 0.94, 0.94 | 122, 124, 128 |
| reuse, direct | 11, 10, 11 | 54, 42, 46 | 0.93, 0.96, 0.95 | 120, 120, 120 |

The choice stands, but we had its reasons the wrong way round: it is reuse that matters, for it halves the p99. Direct writes save about 3% of the CPU.

Reuse hid a bug. A segment runs over its size when the next is late, and a reused file never shrinks, so on a busy machine the
test's disk crept to 3.5 times its retention. Files that overran are now deleted.

That was half of it. The test was then made to wait for each next segment, which hid the rest: as first written, it still
failed 23 or more of 80 runs on a loaded machine, with up to 4 times the retention on disk, because nothing bounded one segment.
Writes now wait for the next segment once the last has 13 times its size, which fits in twice the retention and still rides out
a long stall of the folder, and the test no longer waits.
