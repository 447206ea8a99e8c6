# A lost outline that had a copy in `replay/` was never mended

**How it showed.** An independent tester of the fixes removed an outline from an archive with `expire=`. It stayed missing, and every two seconds the status said that it was lost and then that all was in order.

**Cause.** The listing found the gap. The mender then read the segment through the copy in `replay/`, and closed the gap with nothing stored.

**Fix.** When the archiver reads a segment with its bodies, it takes no other copy of the outlines. It still takes that copy to verify a snapshot, whose outline may have expired.

**Test.** `TestLostOutlinesAreStoredAgainThoughACopyIsKept`.

**Cost.** None.
