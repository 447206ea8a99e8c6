# Below a gap, another branch's segment hid rot from the scrub

**Found by** a review of [an earlier fix](bug-scrub-missed-cut-off-blocks.md) (K55).

**How it showed.** The true segment had rotted, a certified one of another branch was sound, and nothing was reported.

**Cause.** No hash leads to those blocks, so the scrub took the first sound segment.

**Fix.** Where a node cannot link a segment, it requires a sound copy of every certified branch among those heights. The evidence or the outlines show a branch, so rot in either is seen too.
The look that ends damage has the same rule.

**Cost.** Two more listings for each such segment. Rot in the abandoned branch is reported as well, since nothing tells the two apart.

**Test.** `TestAnotherBranchsSegmentHidesNoRotBelowAGap`.
