# One peer could make a kept entry seem discarded

**How it showed.** An independent check had a peer lie about which block has a position, to a node that lacks the old evidence.
It named a block that the operators had written off. The node said that the entries before position 28 were discarded for good, though the archive had the one asked for, at position 3.
A block that does not exist made the read fail.

**Cause.** A hint was refuted only by reading its block. If that could not be read, the failure was taken to be the position's.

**Fix.** A hint must name a committed block. If that cannot be read, its header must have the position.
If the header cannot be had either, the other peers and the archive are asked. The hint then stands only if no peer has a better one, and there is no archive or it lacks the position.

**Test.** `TestAPeersFalseHintDoesNotHideAPosition`.

**Cost.** A read of a discarded position fetches some headers too. If those are lost as well, and the archive cannot be asked or linked, the read is refused and does not say "discarded".

**What is left.** By the code, a liar that names a block whose header is lost can still have "discarded" said of a position that neither the archive nor any peer that answers can locate. This was not run.

A second independent check read the fix, and found no other way round it.
