# A scoped node said to try again for entries that were discarded

**How it showed.** An independent check of scoped hospitals killed a scoped node under load, and left it off for longer than the retention (V13). It had outlines without their entries, and no read got past them.

**The cause.** Each source's `REASON_GONE` became an unknown outcome, since one node's word must not end a read.

**The fix.** Once every source has failed and one has said so, the node asks its own copy of the log whether the block is in a declared gap. Its sweep passes over such gaps.

**The test.** `TestAScopedNodeSaysThatDiscardedEntriesAreGone`.

**The cost.** None.
