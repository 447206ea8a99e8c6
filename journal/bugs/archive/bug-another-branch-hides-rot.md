# Below a gap, another branch's segment hides rot from the scrub

**Open.** Found by a review of [an earlier fix](bug-scrub-missed-cut-off-blocks.md) (K55).

**How it shows.** `TestKnownBugAnotherBranchsSegmentHidesRotBelowAGap`: the true segment's bodies have rotted, a certified one of another branch is sound, and nothing is reported.

**Cause.** No hash leads to those blocks, so the scrub takes the first sound segment.

**A fix, not yet tried.** Require that every certified branch there is whole. It belongs in `lookAt`, or the look that follows damage would end the report again.
