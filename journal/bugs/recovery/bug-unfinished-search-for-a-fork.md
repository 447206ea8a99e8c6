# A recovery whose search for a fork was unfinished told readers of none

**Found by** a reading of the journal and the documents for what was still open (K35).

**How it showed.** The search of an archive for rival segments ended after a minute. The era then told readers that all below its base was kept.

**Cause.** The limit left no trace. A rival whose evidence object was gone was not looked for at all.

**Fix.** The search has no limit, says each minute how much is left, and covers outlines and bodies too. With `--search-for` the operator can cut it short, and the era then says that the log may have forked.

**What was tried.** A first fix kept the minute, and told only the operator. To keep the minute and tell readers would send every consumer of an old log back to position 0, unasked.

**Cost.** The log is down while the whole archive is listed three times. By arithmetic, at 80 ms for 1,000 names, that is 4 minutes for each million segments.

**Tests.** `TestASearchForAForkThatIsCutShortIsToldToReaders`, `TestARivalSegmentThatHasNoEvidenceShowsAFork`.
