# A shut-out that an earlier release lifted comes back

**Found by** an independent check of the operator's tools (E71).

**How it shows.** A key is shut out, the nodes are rolled back to `0a5b7b2`, and the order is lifted there. At the next upgrade it holds again, for what is left of its time, which is at most a day.

**Cause.** `0a5b7b2` keeps orders only in memory, and neither reads nor clears the file in which this release saves them.

**Open.** No fix was tried. The earlier release leaves no trace of the lifting, and the file does not say which run wrote it, so telling that another program has run takes a change of its format.
`kestrel shut-out --for 0` after the upgrade lifts the order for good.

**Test.** `TestKnownBugAShutOutThatAnEarlierReleaseLiftedComesBack`.
