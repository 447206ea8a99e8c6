# Custody passes once, to two stores

[The manual](../../docs/design/archive.md) has the rules. This page has the reasons for them, and for the shape of `internal/custody`.

## The problem

With one archive, any node's copy might be the last sound one. So at `55d34d04` every acceptor read back all that it dropped, and a leaver all that it held.

- **It stopped the main job.** On 75 machines at the peak the first release never ended, four disks were full after 70 s, and the log stayed stopped, in two runs of two. The store sent 7.9 bytes for each byte of log. The release of a dead node read the whole archive.
- **It bought little.** Nodes hold six hours of eleven years, so the reading could catch one rotten object in 8,000. Three known ways to lose an entry were left.
- **No one owned the question.** One type ran 18 loops and took 18 callbacks. Twelve fields remembered what had been read, and each expired by its own rule. It read the clock on 90 lines, so no seeded simulator could run it.

## Options

The figures in this table are arithmetic, for the peak. The losses suppose that an object rots with a chance of one in a million a year.

| Option | Stores send, for each byte of log | Segments lost in eleven years | A dead node's release |
|---|--:|--:|---|
| One store, and each acceptor reads what it drops | 7.9, measured | 30,000 | reads the archive |
| One store, and [one check for all](read-back-for-all.md) | 2 or more | 30,000 | reads nothing |
| One store, with the store's own checksums | 1 | 30,000 | reads nothing |
| **Two stores, each read back once** | **2** | **0.2, with no scrub** | **reads nothing** |
| Three stores, coded two of three | 1.5 | 0.6 | reads nothing |

A store's checksums show nothing. After a flipped byte MinIO still gave the original SHA-256, and SeaweedFS served the rotten bytes with no error.
Coding saves a quarter of the bytes, but a trim then needs all three stores, and no store can be read alone. The second copy costs 360 TB a month of the peak.

One store with `copies 1` has the same rules and no further reading. A second path for it would have kept all the code that this change removes.

## The log records what each store has

The first sketch recorded only what a store lacks below `KeepFrom`. The log now records what each has, above `KeepFrom` too.
So each store goes on by itself, a backup is just a store that no trim rests on, and "short of copies" is arithmetic.
That arithmetic is also a second guard: a trim that was witnessed under an earlier list of stores, and committed under a later one, leaves short blocks that every node keeps. The simulator met this at its 340th seed.

A node adds only caution to the log's record. What it has found missing, and a store that answers with no marker or allows deletes, count as no copy under any pressure.
A store that is merely away counts as no copy only while the disk has room. Otherwise an outage would fill disks with a cache.

## Checkers of their own

If one pair of hospitals may vouch for both stores, two liars lose a segment. So each pair counts for one store.
The deal must also leave a pair for every store in any majority of the hospitals, or an outage that the log survives would stop its trims.

| Deal | |
|---|---|
| Each hospital checks one store | with five hospitals one store has two, and either can stop it |
| By a hash of the two names | no change of members moves a pair. But three hospitals of five have no pair for a given store one time in eight |
| By distance in a ring of the sorted names | no majority avoids a distance. But a hospital that comes or goes moves pairs |
| **The ring, and the hash from six hospitals for each store** | a test tries every majority of up to 18 hospitals, for two stores and for three |

With fewer than two hospitals for each store, stores share their pairs, and the status says so. Three hospitals have three pairs, so dealing them would let one outage stop the trims.

Two things were left.

- **A new deal.** Two liars could vouch for a block in one store, and in the other after their pair had moved. [A pair now counts only for the blocks of its deal](../bugs/archive/bug-two-liars-across-a-deal.md).
- **Replicas count as hospitals.** If half of the archivers' hospitals are down, a store may have no pair, though the acceptors have a majority. Trims then wait.

## Filling

A year of the peak is 7.9 billion blocks, or 7.7 million lots of 1,024. Nothing may cost a step for each lot, or go one lot at a time.

| Who gives out the lots | |
|---|---|
| Each archiver works out its own from the log, as for uploads | no asks, but every node must time every lot, and none knows what others wait to drop |
| Each acceptor, as the old checks did | seven times the asks, and seven views of whose turn it is |
| **The leader** | one table. A bad leader can stall the filling, as it can any finding. It cannot forge one, since each acceptor hears both workers itself |

- The window [grows](uploads-to-each-store.md#a-refill-under-that-cap) to two lots for each archiver, from 16 to 64. Each lot is a finding of its own, so a word that only the leader has heard holds up no other. The log takes 64 a second, which is 260 times the peak's blocks.
- A turn passes on silence, or after four times what jobs have lately taken. That allowance doubles for a lot each time, since the store may be slow for all. No archiver gets more than its share of the window.
- Lots that no store has go round by a cursor, four at a time, so that a large loss starves neither the rest nor its own lower end.
- A false report of damage costs each acceptor one segment, and its sender ten seconds of silence.

In the simulator, on its own clock:

| Case | Result |
|---|---|
| a new store after a year of the peak, under load; 32 archivers, a second for each task | 736 lots in 30 s, by 31 nodes at once, in 9 runs; trims kept up |
| 8 archivers, half a second for each task | 599 lots in a minute; 568 if one of them lies or never finishes |
| 4 archivers, two minutes for each task | 40 lots in 14 minutes, with 178 tasks where 80 would do: the first turns end too soon |

One tick of the leader's machine, with its verdict, takes 9 µs at that age. With 1,024 runs in each store, which is the most that the log records, it took 56 ms until the lots were cut out of the set in one pass. It then took 18 ms. Both are single runs on a busy machine.

## The simulator

`internal/lab/sim/stores` runs the real machines and the log's real rules, with signatures. Consensus, uploads and the stores' I/O are models, so it says nothing of `upload`, `verify` or the history's files.
A run has 100 s of rot, outages, wipes, stale restores, loosened policies, liars, lost reports, pauses, restarts, swaps, added and dropped stores, recoveries and the switch from version 8.
Then every store must fill, every due copy must go, and the log must come to rest. A run takes about a quarter of a second. Seeds 1 to 4,000 pass, and CI runs the first 1,000.

The hard part was to bound the faults. If a fault may take any copy but the last, a machine that leaves too few copies is spared.
So the faults go by the promise: a ghost knows which blocks have borne a strike that is not yet made good. After each commit the check also makes the best move that is left, rather than wait for it to be drawn.

| Planted bug | First seed that caught it |
|---|--:|
| a short block is dropped under pressure | 3 |
| one pair checks both stores | 75 |
| a trim rests on one store | 4 |
| a store is dropped before the others have its blocks; before they are stocked | 6; 7 |
| one worker's word is enough | 9 |
| a leaver goes with the last copy | 2 |
| a drop reads nothing before the switch | 2 |
| no node stores what it alone holds | 169 |
| a report of damage is not followed up | 4 |

With a trim that rests on one store alone, no entry is lost until a node's disk goes too, since nodes keep what is short. The first version of the check missed the release of a last copy altogether, because other nodes usually held one. It now counts that as a loss.

## What it found

| Seeds | Fault | Cure |
|---|---|---|
| the 15th, with another bug planted | a liar said that it had stocked a store. Each check failed, and only the reader was ever changed | three readers at most, and then another copier |
| 3 in 8,000 | after a recovery, trims stopped for good. The leader's lowest attested run reached below `KeepFrom`, where no other node had the signatures, so it found no witnesses | a run is cut at `KeepFrom`. The first cure only put wholly older runs last, and a later seed failed again |
| 2 in 700 | after a store had allowed deletes, an acceptor went on reading back blocks that the others had trimmed | it reads only what is above `KeepFrom` |

Three alarms were the model's own. It took the trim above for a breach. And its check of stocking passed over the newest objects by count, where the real one goes by the block that began the departure. And it gave an idle log a fixed 20 s to come to rest, where a slow store's last readings took longer; tasks may now go on until there are 30 s of quiet.

## Given up

- No acceptor reads a block for itself before a trim or a drop. A loss now takes both stores, or three liars, or two liars and a store.
- A drop and a release rest on a probe that is up to a minute old. They used to probe again first.
- New damage in a store dates all the lots in flight that overlap its damage, and they are read again. While damage is being found faster than a lot takes, mending waits.

## In detail, at protocol version 9

### Filling, and beginning a store afresh

One mechanism covers rot, an outage, a wiped store and a new one. The leader deals out what the store lacks in lots of 1,024 blocks: two at a time at first, and up to 64 while the stores keep up.
One archiver copies a lot from another store, or else from nodes, and verifies it. One of another hospital reads it back, or two if [no pair counts](../../docs/design/archive.md#who-does-the-work) for it. It counts once a majority of the acceptors have heard each.

Half of the lots are those that nodes wait to drop, and the rest go newest first. A node that holds a block which no store has uploads it unasked.
The store is also **stocked** with every other object: recoveries, wraps of keys, charters, snapshots, headers, records of access and stretches of the index. The status shows how much it has, and about how long the rest will take.

A place that has answered without its marker for 10 s is begun afresh, with a new marker, but only while the other stores are present and have all that it had.
So two folders that are not mounted cost no entry. A log's only store waits for `kestrel archive mark`.
So does a folder, unless some acceptor last found its marker on the file system that its address leads to now. Each remembers that over a restart. A reboot may give a file system another number.
A `dev` node that has never found the marker, as after a restore, takes the folder for wiped.

## The marker, and filling

A store can fail by succeeding: an unmounted folder takes every write. So each has a random **marker**, which an acceptor writes and the log records.
Nodes read it every few seconds, and before and after each piece of work. Where it is missing or different they write nothing, and do not count the store.

One mechanism covers rot, an outage, a wiped store and a new one. The leader deals out what the store lacks in lots of 1,024 blocks. One archiver copies a lot, from another store or from nodes, and another hospital's reads it back.
The store is also **stocked** with every object that is no segment. The status says how long the rest will take.
