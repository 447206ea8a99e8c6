# An index that reaches back for ever

## The problem

The index covered the latest `retain_entries`, by default 46 hours of the peak. Beyond that every lookup from the start failed, even for a new patient, and so did every conditional FHIR create.
A resend from before then was [stored again](../bugs/hl7/bug-old-resend-landed-twice.md). With `retain_entries = 2000` and 6,000 entries, `kestrel lookup` of an unknown patient exited 1.
To keep it all on the disks would take 76 TB a node for each year of the peak.

## What was built

A closed stretch goes to the stores, under [its root](index-roots.md), as 256 objects. The table keeps one range of positions, with one *shelved* range inside it.

| Choice | Not chosen | Why |
|---|---|---|
| names and bytes follow from the root | salted names, as other objects have | a reader would have to list, or keep 256 names for each stretch. A liar can take a foreseeable name first, so a name has 64 slots |
| rows of 24 bytes, and counts in the sums | the table's 21 bytes, with offsets | offsets would be outside the root. Now the head says where a bucket is, and one changed byte anywhere fails the check |
| each node reads a stretch back before it drops it | a witnessed fact in the log, as for segments | a stretch can be made again from the outlines, and a bad one fails a lookup and never falsifies it. That needs no new deed or rota |
| a new node takes old stretches to be in the stores | looking at each first | a year has 3.6 million objects. Stretches are offered when they close, so a peer with a longer retention has put them too |
| a scoped node asks full nodes for buckets | leaving it short | it has no keys to the stores, and it is where a hospital's bridges look. It checks each bucket itself |
| visits say which stretches to search | a filter for each stretch | at ten bits for each of two million keys, a year's filters take 35 GB, and visits are kept anyway |

A visit has a first position and a last time, and no last position. So each root has the time of its stretch's first rows. Visits rule a stretch out only if their runs cover it with no hole.

The names fit the pattern that the runbook's bucket policy already allows, so no bucket needs a change.
The first build passed on folders, and listed none of these objects in a bucket, whose listing drops the names that it cannot parse. A store could then have been dropped with the only copy of a stretch. A test on MinIO found that.

| `BenchmarkAFullPart`, three runs | |
|---|--:|
| one key in a full stretch: two ranged reads, and checking them | 115 KB, 0.94 ms |
| making one of a stretch's 256 objects; checking one | 0.24 s each |

By arithmetic, at the peak a full node that drops stretches reads 6 MB/s from two stores, with 0.06 of a core. A store gains 3 MB/s, which is 2% of the log.

## What is left

- A search of the visits reads a page for each hospital in each run. That was not timed with sixty hospitals.
- A node whose visits have a hole searches every stretch in it, sixteen at a time. Over a long hole the lookup runs out of time, and is tried again.
- Visits are copied on [the word of other nodes](scoped-nodes.md), and a false copy could hide a stretch from a lookup.
- Rows from before the switch have no root, and never go to the stores. One retention of them stays on the disk.
- A stretch that is lost from every store is made again by each node that misses it, and lookups that need it fail meanwhile.
- A mark is moved forward only over rows on the disk, since an append never waits for the index.

## The tests

`TestLookupsAndResendsAreWholeAtAnyAgeOfTheLog` runs real nodes with stretches of 4,096 positions, a scoped one among them, and both bridges.
`internal/index/shelf_test.go` has an absent store, lost stretches and a lying relay. `TestAStoreIsNotStockedUntilItHasTheStretchesOfTheIndex` covers filling and dropping a store.

## In detail, at protocol version 9

### The objects of a stretch

Each closed [stretch](../../docs/use/conditions.md#old-stretches) is 256 objects of about 27 MB, by the first byte of the keys' hashes. The root in the log gives their names and fixes their bytes, which `internal/stretch` lays out.
So a reader lists nothing, and checks what it reads. The slot is 0, unless a rotten or false object has that name.

Every full node that keeps an index offers each stretch to every store. Before it drops one, it reads all of it from each, and puts what is lacking. Afterwards it reads one object a minute, and mends it from another store.
The log records none of this, since a stretch can be made again from the outlines. The objects hold hashes of keys, as outlines do, and `expire=` does not apply to them.

## The rules in full, which the manual shortens

### Old stretches ([conditions.md](../../docs/use/conditions.md))

The index is cut into **stretches** of 268 million positions, which is 37 minutes of the peak and 5 GB. The log keeps a root for each. A stretch goes to every store when it ends.
It leaves a full node's disk once it is beyond the retention, and that node has read it back from `copies` stores. While that fails the node keeps it, and logs why. A log whose stores are only backups, or that has none, keeps all of its index on the disks.

So a lookup is whole at any age of the log. The key's [visits](../../docs/design/scale.md#the-sets-of-patients) say which stretches to search, and a new patient needs none. Each takes two ranged reads, of about 115 KB in all.
A scoped node has full nodes read those for it. While every store is away, a lookup that needs one fails with a retryable error.
A node whose visits do not yet cover a stretch searches it. If no store has a stretch that a lookup needs, the node makes it again from the outlines.
