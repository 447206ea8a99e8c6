# After a restore, one lost segment hid every earlier entry

**How it showed.** An independent tester took one old segment from the archive, and wiped every disk. The recovery named only that segment as lost.
In the new era, every read below it failed: "the headers that would link it to this node's chain cannot be had". `kestrel archive read` printed those entries. That broke promises 35 and 42.

**Cause.** A node links an old block by descending from the lowest header that it has with no hole above. That was the block just above the gap, whose way down leads into the gap.
The search for a position also ended at the first segment that it could not link.

**Fix.** If the short way lacks a header that the way from the last block does not need, the node takes that way. The search for a position goes on below a segment that it cannot use.

**Test.** `TestALostSegmentDoesNotHideTheEntriesBeforeIt`, which fails without either part. The tester's case passed on real nodes, in three runs of three. No one else has tried to break this fix yet.

**Cost.** A read that cannot be linked may try twice before it fails. A search in a store that is failing makes a few dozen requests, where it made one.

**What is left.** A block whose every way down leads through the lost segment cannot be linked. `kestrel archive read --unlinked` prints it, and the recovery does not count it among what may be lost.
The same tester reports that a recovery links a surviving folder only by its top block, and so copies nothing from one whose top block is in the lost segment. That is not fixed, and one attempt at a small test did not show it.
