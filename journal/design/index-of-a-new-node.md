# A new node's index, on an old log

A new index starts at the head, and reads outlines backwards. A lookup from position 0, which is the default, waited until it had read them all:
10 s for 300,000 blocks, and by that slope 35 hours for a year at 100 appends a second. With the archive away it waited for ever.

## Saying how far it sees

After 30 s of building, a node answers with what it has, and raises `complete_from`. The wait spares young logs a short answer that a moment would have made whole.
The Go client asks for such an answer only from a named node, or after 3 s in which no node gave a whole one. Otherwise a hospital's new replica would make `Update` fail where another node could have served it.
Released clients never ask, and so behave as they did.

The backfill moved in steps of 524,288 positions, which on a quiet log is as many blocks, and showed nothing until a step ended. Steps now begin at 16,384, and follow the time that they take.

## Copying

| Option | Why not, or why | |
|---|---|---|
| Copy Pebble's files | Nothing can be served until all 380 GB have come, and the source must pin them meanwhile | reasoned |
| Send rows by ranges of positions | Rows are stored by bucket, so each range costs 65,536 seeks of 32 KB: 2 GB read for 10 MB sent | reasoned |
| Write a stretch's records as they come | A copy that is cut short leaves rows below the coverage. A later backfill, perhaps by the released program, would write them twice, and a lookup could then miss some | reasoned |
| **Stage a stretch in files, and ingest them with the new coverage** | Atomic, sequential at both ends, and the stored form is unchanged | built |

A first version read a small log for itself and copied only a large one, and asked each source once. In the test on real processes, with the archive away, the keys were copied and the digests were not within the 9 s that the run had left.
We did not find out which of two causes it was: a source that is a moment behind refuses, and a read of a missing archive takes long to fail. The copy now asks for 3 s, and a young log gets 2 s before the copy is tried.

## Resends from far back

The duplicate lookup walks down a writer's runs, one block after another. From a bucket at 80 ms, 120 scattered runs had no answer in 45 s.
The table of keys now has a row for every sixteenth sequence number of each writer, under a hash that no key can have. The same case takes 8 s.
A row for every run would be quicker, but on a log of many small writers it would double the index; this adds one row in sixteen. An index without such rows only gives no hint.
Acceptors are replaced daily and may keep no index, so the hospital's own node gives the hint too, as the height that its request already had.

## Measured

A replica was started with an empty disk on a log of 72,000 entries, with no other node of its hospital and the archive away. After 31 s it answered a lookup, complete from position 40,769.
Neither that nor the copy has been timed on an old log, and no full stretch of 5 GB has been copied.

## The rules in full, which the manual shortens

### A new node ([conditions.md](../../docs/use/conditions.md))

A new index begins at the end of the log, whatever the log's age, and grows backwards. Marks and lookups within its reach work at once. `kestrel_index_from_position` shows that reach.

- It copies the rest of its retention from another node of its own hospital, if one has an index, a stretch at a time and at up to 32 MiB/s. That needs no archive.
  It uses a stretch only if all its rows have the log's root. If they do not, it logs an error and tries the next node.
- Otherwise it reads the log's outlines, from peers and the archive. That can take many hours. It always does so for the entries from before protocol 9, which have no root.
- It leaves the stretches beyond its retention to the stores, and reads none of their blocks.
- A lookup from further back fails with a retryable error that names the reach, and the Go client asks other nodes. The Python client needs its own hospital's.
- After 30 s, a lookup that sets `partial` is answered, with a later `complete_from`. `kestrel lookup` and the console set it. They first seek a node that reaches further, for 3 s, unless you name the node.
- An older mark is refused as too old, and the HL7 bridge answers `AR` until some node's index has stopped growing, and covers its resend window.
