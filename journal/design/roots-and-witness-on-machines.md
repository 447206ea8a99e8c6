# Does the peak still last, with the roots and the witness?

## The question

[The last ten minutes on machines](two-stores-on-machines.md) missed one target: the stores sent 2.9 times the log, where 2.5 are allowed. [The cause](../bugs/scopes/bug-sweep-fetched-what-retention-dropped.md) is mended.
Since then every node also hashes the index into the state, each release waits for both stores, each segment has a fourth object, and a third hospital reads what a new deal leaves behind.
One machine cannot carry the peak beside two stores and nine disks, so it leaves this open:

**At 120,000 appends a second for ten minutes, with two acceptors replaced every 20 s, do the stores send at most 2.5 times the log, with every release within 10 s, and nothing unacknowledged or wrong?**

The same 32 machines and sixteen hospitals are enough for that. A short run comes first, and a second with the pharmacies' checks beside the appends, which have never been measured at the peak.

## The runs

Each is planned as [before](two-stores-on-machines.md#the-runs). Every run is here, in order. The first had one set of machines, whose hosts took 2.4 cores of a seat on average, and more than its node used. The others shared a second set, with 0.2 to 0.4.
No append was unacknowledged or wrong in any, and no fresh read was stale.

| Build | Length | Median, ms | Worst second's p99 of each slot, ms | Releases, s | Greatest lag, s | Stores in; out, MB/s |
|---|--:|--:|---|---|--:|--:|
| `bfbaeb61` | 140 s | 205 | 4,456 to 12,059 | 4.0, 4.5, 9.7. **Two outlasted their slots,** so two later replacements found no spare | 23.7 | 313; 320 |
| `a2856ea7` | 600 s | 60 | 190 at the median, and 2,097 at the worst | 1.5 to 5.8 | 4.9 | 297; 315 |
| `5b7ea2d4`, with 300 checks a second | 150 s | 63 | real 225, 311, 1,802; sham 139, 160, 319 | 2.4 to 3.2 | 2.6 | 294; 497 |
| the same, with `--expire 175s` | 150 s | 62 | real 197, 156, 623; sham 104, 328, 217 | 2.7 to 4.5 | 3.1 | 291; 396 |

## The answer

Yes. In the ten minutes the stores sent 2.1 bytes for each of the log, of which listings were 2 MB/s. All 72 million appends were acknowledged.

- The worst seconds were 2,097, 623, 258, 217, 188, 193, 143, 188, 270, 135, 205, 172, 172, 135, 270, 250, 258, 209, 303, 131, 193, 311, 176, 176, 164, 119, 147, 250, 156 and 184 ms. Eight miss the target.
  The first was the busiest hospital's, and was not traced. By the rule for a noisy slot, all thirty were noisy.
- Three seats' disks stayed between 1.6 and 1.75 GB. A replica grew by 0.1 GB a minute, which is its index. The busiest hospital's node went up and down between 1.8 and 4.6 GB, probably with its charts.
- In the starved run the stores were twice said to have lost a few blocks. Objects expire there after 40 s and the stores were up to 24 s behind, so the bucket probably deleted them before the log had recorded that. That was not shown.

## What it costs

**The hospitals' nodes take much more processor:** 1.04 cores at the median hospital and 2.6 at the busiest, where the last ten minutes had 0.64 and 1.3. Acceptors and replicas took no more.

On one quiet machine, with three replicas that take all the appends, two stores and a replacement, the nodes took 160, 162 and 165 µs for an append at `d219b25b`, against 135, 136 and 140 at `3a2b9721`.
The median wait was 40, 34 and 53 ms, against 25, 22 and 20. The runs took turns. In profiles of that case the new samples were:

| | Samples, at 99 a second |
|---|--:|
| the charts: making receipts, and writing and removing Pebble's files | 2,200 |
| with no frame of this project's, such as Pebble's compactions | 1,500 |
| hashing the index into the state | 420 |

At the busiest hospital four fifths of Pebble's work was compactions, and one fifth flushes. The charts' records are in order, so none should be needed.
By reading, the coverage's key is in every flush and sorts last, so each new file overlaps the one before. That is the first thing to try.

A wrong guess: `0f62d93d` was timed against `a2856ea7` to clear the charts, and they were equal. But the first already had them.

## The pharmacies' checks at the peak

The third run does not measure them: its stores forgot entries after 40 s, so 6,798 checks were rightly told that the history was incomplete.

In the fourth, 45,000 checks had a median of 152 ms and **a p99 of 7.8 s, where the target is 500 ms**. 100 were never answered, and none was wrong. The slots' p99 were 1.5, 1.6, 0.5, 1.4, 3.4 and 28 s.
Lookups had a p99 of 3.6 s for new patients, 4.2 s for returning ones and 28 s for strangers. The stores sent about 85 MB/s more, and nodes held keys back for open reads and for calls a second.
So it worsens as entries leave the disks. The cause was not traced further.
