# The pack store

A holder must sync a pack's body before any block lists it, at 12,000 packs and 130 MB a second, and keep hours of them. Six hours is
260 million packs. The block store files things by height, and a pack has none when it arrives.

## Finding a body

| Option | Cost | |
|---|---|---|
| an index of every pack in memory | 14 GB for six hours, at 56 bytes a pack, and a start that reads all that | reasoned |
| an embedded key-value store for the index | a second log to sync, and compaction of random keys beside the syncs that votes wait for | reasoned |
| the body's place written beside its block, at commit | nothing for packs that are not yet listed, or are gathered later, so a second index is needed anyway | reasoned |
| an index file for each segment, and the pack's last height to pick the segments | below | chosen |

Whoever asks for a body has the pack's header, and so its last height. Makers count that from the end of the log, so the packs in one
segment have last heights close together. The first idea was to keep the least and the greatest for each segment. That fails for a newcomer,
which gathers the recent past and old history at once: every such segment would span hours, and each lookup would read all their indexes. So a segment
keeps the set of 512-height buckets that it touches.

The key is the pack's id. The body's hash would save hashing the header, but a maker signs the same body again in a new pack, and
the first block's height would then decide when the second pack's body is dropped.

`go test ./internal/store/packstore -run xxx -bench Open` starts a store with the catalog of 44,000 segments:
0.27 s, and 10 MB of heap. That and the figures below are from one 32-core machine that ran nothing else, with the names in the page cache.

## Live and old

A caller does not say whether a pack is urgent. One whose last height is already committed can be in no new block, so the store
sends it to the second journal by itself. `-bench Put -benchtime 52000x` offers 13,000 packs a second, which is 150 MB/s, for four seconds:

| | Median until synced | p99 | Old bodies written beside them |
|---|---|---|---|
| alone | 0.4 ms | 4.1 ms | |
| with as much history as the store takes | 1.3 ms | 8.0 ms | 994 MB/s |

So history does cost a live sync about one step of 1 MiB, at a rate that no link will supply.

## What a restart remembers

A node tells the leader which blocks it has whole. To work that out at each start would mean reading hours of outlines, so the catalog
keeps the ranges. Damage cuts them. The store does not know which block listed a damaged pack, only that it is within 4,096 heights, so it cuts all of
those and has them checked again.

A review of the format found that a body which rides in a block could be lost, if a later copy of that block without it replaced the first. Now the larger
copy counts, and at commit the body is put in the pack store as well. Such bodies are small and come only on a quiet log. It also lets a peer ask for any body in one way.

## The syncs

Each was taken out in turn. Without the journal's sync, or that of a new segment's name, `TestWhatWasReportedSyncedOutlivesAnyCrash` fails. Without the sync
of what a start finds, `TestAStartSyncsWhatItFinds` does. Indexes and the catalog can be rebuilt, so their syncs cost only time if they are lost.
