# One peer could make a kept entry seem discarded

**How it showed.** An independent check had a peer lie about which block has a position, to a node that lacks the old evidence.
It named a block that the operators had written off. The node said that the entries before position 28 were discarded for good, though the archive had the one asked for, at position 3.
A block that does not exist made the read fail.

**Cause.** A hint was refuted only by reading its block. If that could not be read, the failure was taken to be the position's.

**Fix.** A hint must name a committed block. If that cannot be read, its header must have the position.
If the header cannot be had either, the other peers and the archive are asked. The hint never stands without that header.

**Test.** `TestAPeersFalseHintDoesNotHideAPosition`.

**Cost.** A read of a discarded position fetches some headers too. If those are lost as well, the read is refused and does not say "discarded".

**A second way.** At first a hint with no header still stood, if no peer had a better one and the archive lacked the position. With the archive's first 20 blocks lost and not yet mended,
a liar that named a written-off block had them called discarded for good. That exception is gone. `TestAHintThatCannotBeCheckedDiscardsNothing` showed it, and fails without the fix.

An independent check saw both tests fail without their fixes, and found no way round. With no liar, nine lookups around a written-off segment had the same answers before and after.
