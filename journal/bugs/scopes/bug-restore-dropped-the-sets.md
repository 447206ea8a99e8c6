# A restore dropped a hospital's whole set of patients

**How it showed.** An independent check of scoped hospitals restored a log that discards from a disk that was 90 s old (V15). The scoped hospital got no new order.

**The cause.** A node removed any file of the sets whose last block was given up. A merged file can reach back to the start, and its outlines were gone. It also removed a file whose last header was written off.

**The fix.** Where outlines are gone, and no fork is named, the file is cut at the recovery's base. A header that is gone is judged by the recoveries.
`kestrel node recover --history` brings the sets and the records too, since nobody copies from a single source. Files that overlap are merged.

**The test.** `TestTheSetsGiveTheRuleThroughRestoresOfALogThatDiscards` and `TestAnotherFoldersSetsMayOverlapANodesOwn`.

**The cost.** A visit that spans the base ends at the base's time, so that scope lasts up to twelve hours too long at the nodes that cut it. After a recovery a copier therefore takes the earlier of two ends that are that close.
