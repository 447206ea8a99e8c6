# A search that met a gap gave up on what was beyond it

**How it showed.** An independent tester restored from an archive that lacked two old segments. Sound entries between them could not be read from the log.
And `read --since` failed, or said "discarded", for a time that was in neither gap. That broke promises 35, 42 and 46.

**Cause.** The search for a position always went down from a segment that it could not link. The search for a time ended at the first header that it could not read, or went only up from one that was discarded.

**Fix.** A segment that is certified but not linked steers the search by its positions. It is only a hint, and is never the answer.
The search for a time looks above the blocks that it cannot read, then below them, and then among them. It answers only from two neighbouring headers.

**Tests.** `TestTwoLostSegmentsDoNotHideTheEntriesBetweenThem` and `TestATimeIsFoundOnEitherSideOfAGapAndIsNotGuessedInsideIt`, which fail without the fix. [An independent tester](fixes-tried-gaps.md) then tried it.

**Cost.** A search for a time that is inside a gap tries a few dozen headers before it fails. So may one while the archive is away.

**What is left.** The search for a time looks at eight places between gaps, and can miss a short run of blocks between two long ones: `TestKnownBugATimeInAShortRunBetweenTwoGapsIsCalledDiscarded`.
To look at every height would take too long. The cure is to ask the archive where its gaps end, which was not tried.
