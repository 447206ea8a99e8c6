# The cost of an entry

Every node applies every entry, so more nodes do not make that work smaller. Profiles at 120,000 entries a second
(10,000 writers, Zipf shares, one keyed entry of 1 KB to a run) showed where a node's 1.3 cores went.

The figures below are from benchmarks on a busy machine, in processor time. They vary by about a fifth. The whole system was not profiled again.

| Work | Share of a node before | Benchmark | Before | After |
|---|--:|---|--:|--:|
| listing, 16 hospitals | 9% | `state`: `ListingThePeak` | 710 ns an entry | 180 |
| listing, 60 hospitals | | | 650 | 280 |
| the same, beside a million idle writers | | | 560 | 220 |
| cloning that old state | | `state`: `AgedState` | 0.64 ms | 0.14 |
| its checkpoint | | | 1.0 ms | 1.0 |
| a keyed reader passing over a pack | 0.9% | `pack`: `ThePeak` | 66 ns an entry | 4 |
| parsing a summary | 2.4% | | 66 | 58 |
| checking a pack | 27% | | 3.5 allocations an entry | 2.5, and no clear change in time |
| storing bodies for a second | 7% | `packstore`: `Put/live` | 0.73 s, 23 KB allocated a pack | 0.50 s, 4.5 KB |

## The session table

A hospital could have 512 recent rows. One with more active writers searched its sorted levels for most entries, and sorted, merged and hashed all the time.
Now it may have 8,192. They are found through a small hash table of indexes, once for each run, and changed in place.

A higher bound alone would leave idle writers in every checkpoint's head. So each hospital settles its recent rows once in 1,024 blocks, if it has 512 or more.
A checkpoint pays for the writers of the last 1,024 blocks or so: at worst 460 KB for a hospital, where it was 29 KB. A turn is missed if its block lists no pack.

These were only reasoned about:

- One bound for all hospitals, where the largest settles. Idle hospitals keep their room for ever, and the busiest goes on paying.
- The same, with hospitals settling in turn when the table is full. One hospital's flood then makes work in all the others.
- A cache in front of the levels. It saves the searches, but not the merges.

## The rest

- A summary holds its keys' hashes as they are. A keyed reader now searches the bytes, and parses only on a match.
- The writer of bodies dropped its buffer whenever it woke to an empty queue. That was meant for a node at rest, but happened all the time under load.
- `LeafHash` was suspected of allocating through `hash.Hash`. It does not: its time is SHA-256's. The two calls of `HashKey` hash different strings.
- `AppendRecord` is one copy into an aligned buffer, and a checksum.
- A decoder written by hand for summaries would be faster, but then encoding and decoding could drift apart. The index still parses each summary a second time.
- Custody's tick, and the reading back and listing of the archive before a drop, were left alone. They would cost less only by running less often.
