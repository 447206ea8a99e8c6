# A stream of many writers forgot their links

**Found by** an independent check of the core (R02).

**How it showed.** 5,000 writers shared a stream, and left their links to the node. Their second entries got `REASON_LINK_NEEDED`.

**Cause.** To bound its memory, a stream forgot its idle writers once it had 4,096.

**Fix.** It parks each one's link, in 40 bytes, in a table that the node's streams share. That holds at least 262,144, which is more writers than the log remembers of a hospital.

**Cost.** Up to 50 MB at a node whose streams carry that many writers.

**Test.** `TestAStreamKeepsTheLinksOfManyWriters`.
