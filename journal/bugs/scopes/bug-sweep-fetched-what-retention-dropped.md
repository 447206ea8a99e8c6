# A scoped node fetched again what its retention had dropped

## How it was known

In [ten minutes of the peak](../../design/two-stores-on-machines.md) the stores sent 88 MB/s of listings, where runs of two minutes had 4 to 6. That put them at 2.9 times the log.
A first try on one machine did not show it, since no retention was full. It showed at 8,000 appends a second with `--retain 64MiB --expire 15s`, and a build that logged who listed.

## The cause

Outlines leave a disk by whole files, so a node has some below its retention. The sweep took every block whose outline was there and whose excerpts were not for a hole, and fetched it. The retention then dropped it again.
Once those entries had expired, each try asked every full node in eight searches, and each of those listed 8,192 blocks of two kinds in both stores. The answer "gone" was not remembered.

## The fix

The sweep goes by what the retention covers, and remembers each declared gap that it has met.

| In 90 s, on a busy machine | Calls for entries that reached the stores | Listings, MB/s |
|---|--:|--:|
| before | 1,475 | 1.3; 1.5 in another run |
| after | 0 | 0.3 |

`TestAScopedNodeAsksOnlyOnceForEntriesThatAreGone` holds the second half.

## Wrong guesses

The machines' intake pointed at the full replicas, which only passed the scoped nodes' calls on. The scrub's listings and the comparison of two stores were suspected first, and neither grows so.
