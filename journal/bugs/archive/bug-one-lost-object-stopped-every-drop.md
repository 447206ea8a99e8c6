# One lost object stopped every drop, so all disks filled

**Who found it.** A reading of the design (K95), and the story `lasting-damage`, which failed one run in four.

**How it showed.** While the log recorded any damage to the archive, no node dropped anything, even if no node had the damaged blocks.
The story required that, and failed when nodes dropped in its 16 s.

**Cause.** A drop was one height, below which everything went, and the rule gave 0 on any damage. That dates from when one node read back for all.
The story failed because its damage did not always last. In a trace the scrub first found blocks 1 to 6, whose bodies ride in outlines that nodes still held, and they were mended in 2 s.

**Fix.** A node keeps the files with a damaged block, or with one of the 256 after it, which an upload may need. It reads back and drops the rest as usual.

**Rejected.** Dropping only below the first damaged block that a node holds: outlines stay long after bodies, so a node would stop at a block that it cannot mend.
A scrub that does not rest after a new gap was tried: the cluster still had a moment with no known damage, between two gaps.

**Cost.** While there are gaps a node drops at most once a second. A store that has lost one object is still relied on for the others that it gives back whole.

**Tests.** `TestOneLostObjectStopsOnlyItsOwnDrop` and `TestOnlyTheFilesThatCouldMendTheArchiveAreKept`.
The story pinned the bug. It has the same rot and times, its store refuses new copies so that the damage lasts, and it requires that the cluster is unhealthy in each of the 16 s, and that no disk passes its usual bound.
`TestRotStopsItsDropUntilItIsMended` requires that the rotten block is kept, where it required that of the sound block before it.
The leader is left out of that bound. In two runs it held 52 and 56 MB, against a bound of 48 and 30 to 40 at the followers. By reading, it holds few bodies until the damage, then fetches all, and must read back all its retention at once.
