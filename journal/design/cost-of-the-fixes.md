# What the fixes since 0a5b7b2 cost the main job

**The problem.** Many fixes added a sync, a record or a reading of the archive, and each was judged alone.

**The method.** `kestrel-lab swap --rate 120000 --duration 12s --payload random`, on one machine with 32 virtual cores that ran nothing else.
`0a5b7b2` and `7ea18ab7` took turns, three times each after one warm-up. No run had a wrong or unacknowledged append.

| | `0a5b7b2` | `7ea18ab7` |
|---|---|---|
| **Data on the disk** | | |
| Median wait, ms | 26.8, 28.3, 29.3 | 23.9, 39.2, 30.3 |
| Worst second's p99, ms | 3,457, 3,555, 3,801 | 307, 4,129, 4,653 |
| Worst window | 0.19, 0.17, 0.12 | 0.75, 0.11, 0.06 |
| Processor time for a million appends, s | 91, 94, 95 | 100, 101, 103 |
| **Data in memory** | | |
| Median wait, ms | 17.2, 16.6, 16.6 | 16.6, 16.6, 16.3 |
| Worst second's p99, ms | 32, 30, 28 | 32, 104, 31 |
| Worst window | 0.98, 0.98, 0.98 | 0.99, 0.92, 0.98 |
| Processor time for a million appends, s | 96, 93, 91 | 97, 97, 93 |

**What it shows.** The median processor time rose by 8% on the disk, and by 4% in memory, where the ranges overlap. The median wait in memory did not change.

On the disk, both programs fell seconds behind from the ninth second, two seconds after the replacement, in five runs of six. In memory neither did.
So that machine's disk is the likely cause, and the waits on it cannot tell the programs apart. That was not traced further.

**A first try** on the disk, with `6bc99940`, is left out. Its cores waited for their host for up to 147 s in a run. It had the same stall.

[Releases](cost-of-a-release.md) were measured apart.
