# The pass that makes the feeds

## The problem

A scoped node takes every outline to learn what it is owed. So it pays for the whole log, and can tell where any patient was treated.
If it is to take only its own entries, others must vouch that none is missing. Asking the sets of patients once for each hospital would take some 30 cores for a thousand.
So each full node judges a block once, for all, and the acceptors sign the result. [The manual](../../docs/design/scale.md#feeds) says how it works.

## Choices

**Whole days, and a horizon that never falls.** The rule was by milliseconds, but nodes differ in a visit's last time after a copy or a recovery, so no two could have signed the same root.
They agree on its day. A table that drops lapsed rows also cannot revive them, so each period records its day, and the horizon is the highest that any has reached. The sets use the same function.

**A saved table is merged from the visits, and not dumped from memory.** A prototype sorted and hashed the live table: 23 to 28 s, and it needed a second copy or a pause.
The visits are already sorted, copied, countersigned and cut at a recovery's base. So a save is a merge of yesterday's with a day of visits, in constant memory, and a wrong table in memory never reaches the disk.
A root names a table only from 01:00, so no signer waits for it. Always building from the visits would need no save, but a year of the peak is billions of rows.

**A newcomer copies the epoch's lists, and not just its tallies.** Tallies would let it sign. But in a slow log an epoch lasts days, and once all the nodes had been replaced no one could serve its start.
Lists are checked by working the tallies out again. The same call copies older epochs.

**It copies today's visits first.** The sets were copied as one piece, at 8 MB/s: ten hours after a year of the peak, by arithmetic. The top of a large hole is now copied by itself.

**No root names the last epoch's.** That was the design. But feeds sleep until they are wanted, so two nodes that woke on either side of an epoch's end would have differed for ever.
Each epoch's end has its own signatures instead, which a node asks for if they were lost. The barred keys left the root too: the state cannot say who was barred as of an earlier block.

**A root says where its tallies begin.** Feeds that first wake after a discard cannot count the epoch from its start, and a reader from before would have taken the root for complete.
Nodes that begin at different blocks move to the latest, if the log has discarded it. One that has earlier lists first waits a minute for the others.

**A root sums up where its blocks begin.** A tally has only positions, so at first a liar could give a newcomer true positions under false heights. [An independent check](../checks/check-feeds.md) has the options.

**A leaver counts for at most an hour.** Headers and charters do not show a release. Without a bound, any two keys that ever had a seat could sign for three acceptors.

**A release waits only while a leaver signs.** Otherwise feeds that are broken everywhere would stop every replacement.

**A hospital beyond its share is judged from the disk.** The answer is the same, so each node decides that for itself, and the share is in no format.

## Measured

`BenchmarkThePeak -patients 50000000`: 120,000 entries a second in blocks 8 ms apart, hospitals of Zipf sizes, and a pack for each hospital in each block. One run of 8 s each, on four cores of a busy machine.
The times are the clock's, so they include waits for a core. They leave out reading outlines, checking the other signers, and the sets of patients.

| | 60 hospitals | 1,000 |
|---|--:|--:|
| The pass, cores | 0.043 | 0.075 |
| Lists and tallies | 0.008 | 0.034 |
| 25 ticks a second, each a tree and a signature | 0.003 | 0.026 |
| **In all; the goal was about 0.05** | **0.054** | **0.135** |
| Lists, kB/s | 87 | 301 |
| The table: 59 million rows | 1.97 GB | 1.97 GB |
| A save from the last, with no new visits | 4.7 s | 5.3 s |
| Loading it, from the page cache | 4.5 s | 6.2 s |

With a thousand hospitals the pass costs about the same for 10 million patients as for 50, so the excess goes with the hospitals in a block, and not with the table.
Loading each key's second cache line early gained nothing: 0.062 and 0.071 cores, against 0.067 and 0.072. A start also reads up to a day of visits, which was not measured.

## What the tests found

- A node's own problems are listed in the status, but leave it healthy. That showed only when the rule on releases was taken out to try its test. The leader now gives its verdict on the feeds too.
- An epoch that was over was one record, so a restore into it lost all its lists. With the outlines discarded, no node could make them again. Lists are now cut at the base.
- A node that had lost its files began afresh before it had heard a signer, above a discard, and was taken for a damaged one. It now listens for two seconds first.

## What is left

- Lists are not derived again. An epoch that every node has dropped for room, or whose end too few of its signers lived to sign, cannot be served. At the peak, 1/32 of a 2 TB disk holds two to eight days.
- A hole in the visits within the period stops the feeds of every hospital, unless a saved table covers it. The sets refuse only those that had written.
- A visit from before the switch that a recovery cut may end a day late. If no majority agrees on it, roots differ until it lapses.
- A restart with a table of the peak delays roots by the load above, and by the day's visits.

## In detail, at protocol version 9

### Tallies, tables and lists

| | |
|---|---|
| A *tally* | counts and hashes the positions that one hospital is owed, afresh in each *epoch* of 4,096 blocks |
| A *root* | has the Merkle root of all the tallies at one block. It follows from the log alone |
| A *tick* | is a block whose root is signed: the first in each 40 ms of the log's time, an epoch's last, or a head that stands for 20 ms |
| A root is *witnessed* | by as many nodes as a majority of its block's acceptors. A leaver counts until it is released or revoked, for an hour at most, and a replica never does. A hospital counts once for each seat, or once |
| The table | has each hospital's patients and their last days, in memory: about 33 bytes each. A hospital with over 16 million is judged from [its visits](../../docs/design/scale.md#the-sets-of-patients) on the disk, with the same result |
| A saved table | is made for each midnight, from the last one and the visits since. Roots name its hash from 01:00 UTC |
| The lists | say what each block owes. They take at most 1/32 of the disk, and the oldest go first |

| A node that | Does this |
|---|---|
| restarts | loads its saved table and the visits since, and goes on from its lists. A recovery cuts those at its base |
| is new, or far behind | copies the present epoch's lists and the saved table from any signer, and checks both against a witnessed root. It then copies older lists. It agrees to no release while it cannot sign and a leaver can |
| finds no signer | makes the table from the visits, and begins with the present epoch. If some of that is discarded, it begins later, and its roots say where |
| sees another root than its own | makes the status unhealthy for five minutes, and names no one. If that root is witnessed, it copies as a newcomer does |
| has a hole in its visits, since its saved table | signs nothing, and says so |
