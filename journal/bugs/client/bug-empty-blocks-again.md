# A follower of an idle log timed out when its stream broke

**Found by** [an independent review of the data path](../../checks/review-data-path.md).

**How it showed.** A follower had passed many empty blocks, an entry came, and the stream broke. The read ended with "no progress", while a healthy node was sending to it.
Every fresh read makes an empty block, so an idle log with a bridge gains 43,000 a day. The reproduction used sixty, sent slowly.

**Cause.** A new stream begins at the last entry, to show that it is of the same branch. The empty blocks that came again did not count as progress.

**Fix.** Each counts once more. It does not count a third time, or a liar could keep a read from ever timing out by sending them over and over.
So a read whose next stream also breaks, far into those blocks, can still time out. A new read from its position does not pass through them.

**Test.** `go test ./client -run TestEmptyBlocksThatComeAgainAreProgressOnce`

**Cost.** None.
