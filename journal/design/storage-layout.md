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

## In detail, at protocol version 9

### The journal and the two stores

Whatever a vote waits for is written once, at the end of a journal, and never moved. There is no separate write-ahead log, which would write every byte twice.
A journal is a series of **segment** files of checksummed records. Both stores use the same code for it, each with files of its own.

- **All that is queued shares one write and one `fdatasync`.** A write that someone waits for starts a sync as soon as the last has ended, though under load the syncs of new bodies begin at least 3 ms apart. Other writes ride on the next sync, or get their own after a while.
- **Nothing is cut off or written over.** Each write begins on a new sector, and each start on a new segment. So a torn write cannot harm what was synced before it.
- **Writes are direct** (`O_DIRECT`) where that is allowed, which takes half the system time of buffered ones.
- **A sync is quicker in a file that does not grow.** So a new segment reuses a file that retention has freed, or else a blank that the node wrote at its first start.
  It is made in advance. If it is late, the present segment runs over its size instead of making a vote wait.
- **History never queues ahead of a vote.** Each store has a *live* journal, and a *fill* journal for backfill and repair, which stands aside while the live one is behind. So do reads of bodies for another node's copy of history. Each slows to about 4 MiB/s at worst.

Indexes are made from the journal afterwards, in the background. Then a **catalog** is saved, which says how far they reach.
A start reads the catalog, and only the journals' last moments. If the catalog is lost it reads every segment, which is slow and gives the same result.

### The block store

Everything that the core writes is one record: a block, a commit, a charter or its hard state. A block is written when it is proposed, and a later commit only names it.
A superseded block stays where it is. In the background the committed blocks are filed by height, and their signed headers and some certificates are copied out as **evidence**, which is kept until the archive has [sealed](../../docs/design/archive.md#old-headers) it.

The replicated state is saved at each checkpoint, in chunks that are named by their hashes. Each chunk is written once, in the background: a page of keys when it fills, and a fetched chunk when it comes.
A node gives entries with no proof, in a read or a lookup, only once it has synced their certificate. After 10 s it answers that it is unavailable.
Only a snapshot that a node installs from a peer is synced before any later write, since the node cannot start without it. A start goes on from the last checkpoint.

### The pack store

A pack's body goes from its packer to five of the seven acceptors, its *holders*. Each checks it (`holder/call.go`), has its core agree to keep it (`mempool/holder.go`),
and appends it to a journal as one record (`packstore/write.go`). Only the body is kept here. The header and the summary are stored later, in the outline of the block that lists the pack.

A holder says that it has a pack only after the body is synced in the live journal. A pack that is copied as history, or that no new block can list, delays no vote, and goes to the fill journal.
On a quiet log a small pack's body rides in its block, which saves that sync. It is then in both stores.

A disk may hold hundreds of millions of packs, which is too many for an index in memory. So each segment has an index file, and the problem is to know which of them to read.
A pack's header has its *last height*, after which no block may list it, and packs that arrive together have last heights close together.
The catalog notes the ranges of last heights in each segment, so a lookup reads the indexes of only a few. A lost index is rebuilt from its segment.

A body is kept until `KeepFrom` has passed the block that listed it or, if the node has not seen that block, the pack's last height.

### Each kind of damage

| What is found | Verdict |
|---|---|
| a gap that no later record calls synced | a torn tail: the node goes on from the state before it |
| the last hard state is lost | the node signs nothing for its old seats, and rejoins under a new one |
| a synced block above the last certificate is lost, or the tip itself | the same |
| the segment in which the catalog ends is missing or short | the same |
| a committed block, certificate, index slot or proposal is bad | a hole: it is logged, not served, not claimed, and fetched again |
| a body is bad, or its segment is missing or short | the body is not claimed, nor is any block that could list it until that has been checked again; the body is fetched again |
| the snapshot or a charter is bad | a running node writes it again, if it is in memory; otherwise it comes from a peer |
| the disk will not read a block, a proposal, a charter or a body | it is not claimed, and is fetched again. But it is not forgotten: it is tried again every few seconds, and at the next start |
| the disk will not read what a start needs | the node changes nothing, says so, and tries to open its folder again until it can. If a bad sector lasts, replace the disk, or copy the folder with zeros in its place, which then count as rot |
| a write or sync fails, or the segment in use vanishes | the node stops voting, says so, and tries to open its folder again until it can |

A last write that was synced and then rots, with no catalog saved after it, looks torn. That is an old disk, which the quorum rule of [protocol.md](../../docs/design/protocol.md) allows for.

A node whose disk [has filled](../../docs/design/storage.md#a-full-disk) deletes its ballast, starts again and drops its cache. If that makes too little room, it stays out until there are a few megabytes free.

Rot is found by any read, and by a **scrub** that reads everything, newest first. The scrub is slow while the log grows. When the log is idle it is faster on an acceptor, and nearly stops on a replica.
Files that vanish or shrink are noticed within seconds, by listing the folder.

## The journal's rules

- **All that is queued shares one write and one `fdatasync`.** Writes are direct (`O_DIRECT`) where that is allowed.
- **Nothing is cut off or written over.** Each write begins on a new sector, and each start on a new segment, so a torn write cannot harm what was synced.
- **Segments reuse old files,** since a sync is quicker in a file that does not grow.
- **History never queues ahead of a vote.** Each store has a *live* journal, and a *fill* journal for backfill and repair, which gives way.

After a crash the last writes may be missing, which is harmless: no one was told of them. But the node may have voted on a *synced* write.
So the block store numbers its records, and each says how many were synced before it. A gap is rot if a later record calls it synced, and otherwise a torn tail.

A start reads the catalog and the journals' ends, so its time grows only a little, with the number of segments that are retained.

A reader finds a segment's records by searching for the salt, so it passes over padding, damage and the old content of a reused file, and no payload can pass for a record.

Of a block that is written twice the larger copy counts, since a vote may rest on the bodies that ride in it. A leader can make the wrong copy the larger, so such bodies also go to the pack store as soon as the block is written, and again at a start.
