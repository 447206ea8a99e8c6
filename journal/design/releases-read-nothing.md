# A release reads nothing

**The problem.** With one archive, any copy on a leaver might be the last sound one. So a leaver read back what it held, and the leader read the whole archive for a dead one: 175 s for 1.6 GB.
With [two stores](two-stores.md), a node's copy below `KeepFrom` is a cache, and that guard buys nothing.

**What went.** The leader's reading for a leaver. The wait for an acceptor that copies older entries, and for witnesses that restock. The rule that an acceptor with a limit copies
all that it retains while the archive fails, which filled disks and links just when they were short. A drop no longer blocks: the history tells the archiver what is due, and deletes what that lets go.

**What stays.** A witness must hold any block that is in no store. Until the log lists its stores, a live leaver reads back, and a dead one takes a waiver.

| Option | Why not |
|---|---|
| Hold releases while no store answers | Replacements would run out of spares during an outage. The price is that a store which is destroyed while it only seems away takes the leavers' copies with it, if `copies` is 1 |
| Record each seat's oldest position, and read only that stretch | It is still hours of reading at the peak, for a copy that two stores have |

## The slow release after a declared gap

On a log of 300,000 blocks with one segment written off, `dev up` took 101 s, and a release 85 s. The first guess was the headers across the gap. It was wrong.
A dump of a node's goroutines showed the sets of patients being read from the archive, at leisure: a fifth of the time. Once any block was written off, health and releases waited for the sets of the whole log.

Only the sets of the gap cannot be made again. A node now reads one block above the gap, which parts the hole in two, and reads or copies the gap first. Nothing waits for the rest.

| One run each, on five cores; the first row's on twelve | `dev up` | Releases |
|---|--:|--:|
| before | 101 s | 85 s |
| the sets of the gap first, and one store that is read back | 3.5 s | none in 120 s; not traced, since that guard was being removed |
| and two stores | 3.2 s | 1.5 and 1.0 s |

A log that discards or expires entries still waits for all the sets, since its gap keeps growing.
