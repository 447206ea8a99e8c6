# A search that met a gap gave up on what was beyond it

**How it showed.** An independent tester restored from an archive that lacked two old segments. Sound entries between them could not be read from the log.
And `read --since` failed, or said "discarded", for a time that was in neither gap. That broke promises 35, 42 and 46.

**Cause.** The search for a position always went down from a segment that it could not link. The search for a time ended at the first header that it could not read, or went only up from one that was discarded.

**Fix.** A segment that is certified but not linked steers the search by its positions. It is only a hint, and is never the answer.
The search for a time looks above the blocks that it cannot read, then below them, and then among them. It answers only from two neighbouring headers.

**Tests.** `TestTwoLostSegmentsDoNotHideTheEntriesBetweenThem` and `TestATimeIsFoundOnEitherSideOfAGapAndIsNotGuessedInsideIt`, which fail without the fix. [An independent tester](../../checks/fixes-tried-gaps.md) then tried it.

**Cost.** A search for a time that is inside a gap tries a few dozen headers before it fails. So may one while the archive is away.

## A short run between two long gaps

**How it showed.** By reading: the search for a time looked at only eight places between gaps. It could miss a short run of blocks, and then named the end of the last gap as the first entry that is left.

**Fix.** The error for a discarded block says where the log goes on. The search now looks there, gap by gap, before it guesses. If the time is in a gap, the error names the end of that gap, and not of the last.

**Test.** `TestATimeIsFoundInAShortRunBetweenTwoLongGaps`, which fails without the fix. It replaces an expected failure whose stand-in for the log named one position for every gap, as no node does.
Two tries to stage the case on real nodes failed, since no hash linked the run between the gaps.

**Cost.** A search among gaps locates one position for each gap. Gaps that are not written off are still searched by guessing, and a miss there is an error that says so.
