# A new node kept a false index that it had copied

**How it showed.** A review of the known issues listed it (K39). In a test the source left out every row. The new node called 0 entries of 200 the whole history, for good.

**The cause.** The copy was never compared with the log.

**The fix.** As it copies, a node adds up salted hashes of the rows of each 16,384 positions, and stores the sums with the copy. It refuses rows that are out of range or out of order.
In the background it works out each sum from the outlines. If one differs, it builds both tables again, and copies no more. Digests are compared one by one, and mended in place.

**Not chosen.** To read the copied rows back would seek in all 65,536 buckets at each step. An exact sum would accuse honest nodes: a table that `0161e2d` began has no milestones, so one run of those may be lacking.

**The tests.** `TestAFalseCopyIsBuiltAgainFromTheLogEvenAfterARestart`, `TestAFalseDigestIsMended`, `TestATrueCopyIsKept`, `TestACopyMayLackMilestonesButNoEntry` and `TestACopyWhoseRowsAreOutOfPlaceIsRefused`.

**The cost.** A new node reads the outlines of all that it copied, and for digests its hospital's bodies. A source that rolled back to `0161e2d` and forward again within one sum's positions costs a needless rebuild.
After a rollback, `0a5b7b2` may take an unchecked sum for a damaged digest, and build its digests again, once.

**What replaced it.** The copy was still used before it was checked, and nothing could check rows whose outlines were discarded. The sums and the tests above gave way to [roots in the log](../../design/index-roots.md).
