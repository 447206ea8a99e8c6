# Whether a recovery said that the log had forked went by chance

**How it showed.** A comparison of two versions of the recovery, on random survivors, gave different plans for one seed. The only sign of the fork was a rival segment in the archive.
A recovery that names no fork tells readers that all below its base was kept.

**Cause.** The rival was noticed only if a read tried it. A read stops at the first sound segment, segments that end together are tried in the order of their names, and a folder that has the blocks spares the read altogether.

**Fix.** The recovery lists the archive's evidence, and judges every segment that overlaps another. To name a fork in every recovery would have been simpler, but each would then put all of the log in doubt.

**Test.** `TestARivalSegmentShowsAForkThoughNoReadMeetsIt`.

**Left.** A rival that overlaps no other segment is met only by a read. `kestrel audit` reads everything. The search [once had a limit](bug-unfinished-search-for-a-fork.md) too.
