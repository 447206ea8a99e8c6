# A node keeps its hospital's patients' entries

## The problem

A lookup read each entry's outline and its whole pack, and hashed that pack for one path. For an archived entry it also listed the store and read the segment's outlines.
With the store 20 ms away, a patient with ten archived entries took about 100 requests, and a node served one such lookup a second.

And once [digests were no longer copied](index-roots.md), a new node's HL7 bridge answered `AR` for any patient with archived entries while the stores were away. That broke promise 35.

## What was built

`store/chartstore` holds receipts, and `scope.Keeper` fills it with what the hospital is owed.

| Choice | Not chosen | Why |
|---|---|---|
| the index says which entries a key has, and the store only supplies them | a store that is the whole answer | it would need its own proof that nothing is left out, across links, undos, lapses and entries from before the first visit. Now a record that is missing costs a read, and never an entry |
| records in the order of the log | in the order of keys | keys arrive at random, so each entry would be rewritten at every level. In order, the oldest go a file at a time, and a copy or a restore is a range of heights |
| every block's header is kept | linking a copy through the node's own evidence | nodes drop their headers within a minute of a trim, so with the stores away nothing could be linked. A small log never drops any, and would have hidden that |
| a copied block is linked by hashes | a certificate | a lying leader can have a block certified and leave it out |
| a scoped caller is judged at each lookup, from the receipt and the visits | "it is in the store, so it is owed" | the caller may be of another hospital, and a copy may hold more than is owed |
| a restore cuts the store by a binary search of its headers | deleting it, as the index is | a year of entries would come back only from the archive |
| the visits show that a position is not the hospital's own | copying each pack's placement | a bridge looks up its own hospital's entries of a patient who was elsewhere first. Placements of every pack are most of an outline |

## The rest of a lookup

- **The second hospital gives only positions**, and is asked at the same time. With the charts alone it still read the archive for every entry.
  Positions have no proof, so if they differ from the first node's entries the client asks for entries, as before. They [have since been signed](lookups-at-the-peak.md#signed-positions).
- **A node says "working"** with HTTP's interim status 102, so the call stays unary and older callers see nothing. It says so only while some read of the archive has lately ended, so a node whose store hangs is silent, and is passed over.
- **A node says "busy"** once its line for the archive is a second long. Lookups that need no archive never enter that line.
- **A reader remembers the names of sound segments**, and runs 32 searches for small objects at once, where it ran four.

A fixed eight places at each node failed. A busy node's callers went on to the other seven, all shared one store, and every lookup then outlasted its caller's 5 s. For 50 s none was answered.
So a node now halves its places when a lookup's reads take a second.

## Measured

Three acceptors, a replica, MinIO and the clients shared four cores of a machine with a load of 110 to 190. Each ran once, so trust the processor times and the bytes more than the rates.
Each lookup is fresh and asks two hospitals, and its entries of 1 KB have left the disks. Times are ms of processor for one lookup: at the replica, at the acceptors and at the client.

| | 10 entries of a patient | 100 | 10 of a stranger |
|---|---|---|---|
| `55d34d04` | 10/s; 28, 54, 21; 3.75 MB from the store | under 1/s; 750, 1,245, 400; 133 MB | 25/s; 12, 18, 9; 1.05 MB |
| with charts | 84/s; 3.7, 13, 5.3; 1.26 MB | 14/s; 16, 80, 27; 8.8 MB | 56/s; 10, 12, 6; 0.86 MB |
| and positions, "working" and a fixed line | 1,148/s; 1.0, 0.7, 1.2; none | 213/s; 5.8, 3.1, 6.7; 0.02 MB | 100/s; 7.8, 4.7, 3.8; 0.40 MB |
| and names, more searches and places that adapt, beside a second cluster | 632/s; 1.2, 1.1, 1.4; 0.01 MB | 99/s; 6.4, 3.8, 7.0; 0.04 MB | 43/s; 9.6, 7.5, 5.1; 0.62 MB |

The goals of 5,000 and 500 a second are missed: they allow 0.8 and 8 ms for all three together. A third of the replica's time is the store's three seeks for each entry, which records in the order of keys would save.

With the store 20 ms away, seven acceptors, and strangers with ten entries, 740 lookups were offered: 2 a second, 20 for 30 s, and 2 again.

| | Answered | Median; longest, at 20 a second | For each lookup |
|---|--:|---|---|
| `55d34d04` | 41 | none answered after the first 10 s | |
| positions, a fixed line and more searches; it shared its cores with the run above | 74 | the same | |
| and names, and places that adapt | 737 | 120; 310 ms | 25 requests, 2.2 MB |

The last two changes were not timed apart, and the last run had the cores to itself. That log has few segments, so every name was soon known. Nor did 20 a second overload the node, so only a model has tested the line at twice its rate.

On the append path, at 12,000 entries a second of which a sixtieth were the replica's hospital's, the replica took 17.4, 19.3 and 20.4 µs for each entry of the log, against 17.3, 17.5 and 20.4 before.
Beside the acceptors' time in the same runs that is about a tenth more, or 0.2 cores at the peak by arithmetic. It was not run at the peak, nor with many patients in common.

## Writing each record once

[On machines](roots-and-witness-on-machines.md#what-it-costs) the store took a hospital's node from 0.64 to 1.04 cores. The coverage had one fixed key, which was in every flush, so each file overlapped the one before.
It now lies just behind the highest block, and the last record of the store is the one that counts. A new tip alone is not written.

| `BenchmarkFollowingTheLog`, a million entries of 1 KB, three runs each in turn | Bytes written again, for each | Processor for an entry |
|---|--:|--:|
| a fixed key | 2.2, 2.3, 2.3 | 25.2, 25.6, 25.6 µs |
| behind the highest block, with files moved out of level 0 one at a time | 0 | 15.4, 14.2, 15.0 µs |

With no overlap a quiet store would keep a file for each flush, which is three million a year. So a small flush is followed by the same coverage again, and Pebble joins those files.
A file of its own for the coverage was not built: a cut and its new tip must be saved together.

## What is left

- Beyond the index's retention, finding positions still reads the stores, at both nodes: two ranged reads for each stretch with a visit.
- A stranger's archived entry takes three requests, and a listing if the reader has not met its segment since it started. One ranged read needs a stored table of each block's object and offset.
- Entries that were archived before a node began its charts stay there, unless it serves an HL7 bridge.
- That a copy leaves nothing out is the other node's word. An entry that it hides is read from the log.
- Headers cost 2 GB a day at 100 blocks a second, however few entries the hospital has.
- A scoped node has each recent entry twice, until its retention passes it.

## The tests

`TestOrdersFlowWhileTheArchiveIsAway` wipes a node with the store away. `internal/scope/keeper_test.go` has dropped headers, six lies, a restore, gaps, a lack of room and the period.
`TestAHospitalLooksUpItsPatientsWhileTheArchiveIsAway`, `TestPositionsLetNoOneHospitalFalsifyALookup` and `TestNodesThatShareASlowStoreWasteNoneOfIt` cover the lookup.

## The rules in full, which the manual shortens

### Charts ([conditions.md](../../docs/use/conditions.md))

A node keeps the entries that its hospital is [owed](../../docs/design/scale.md#scoped-nodes), each with its whole proof, in `keys-charts/`. It keeps them for the scope's period, whatever its retention.
A lookup finds positions in the index and takes those entries from there, so it reads no outline, pack or archived segment. Only a stranger's entries, and those from before the hospital's first on a patient, come from the log. A scoped node passes on only those.

| | |
|---|---|
| Which nodes | a replica or a scoped node, once its hospital has written to the log; any node that keeps digests |
| Size | the entries, about 0.3 KB more for each, 0.5 KB for each pack, and 0.2 to 1.2 KB for each block. At most half of the disk |
| A disk that is short of room | the oldest charts go, after the cache of blocks has. Lookups then read those entries from the log. Once there is room, the node fetches them again |
| A new or upgraded node | takes the blocks on its disk first, while it serves. It copies older entries from another node of its hospital, and checks each against its own chain. That needs no store |
| With no such node | one that keeps digests reads the log back over `index.retain_entries`. Any other keeps only what it has held since it began |
| A restore, a discard or a declared loss | what the log has given up is not given, and what is discarded or restored away is deleted |
| Damage | the node deletes the folder and fills it again. You may delete it while the node is off |
