# A replica reads one segment of the archive three times

**Who found it.** CI, in the story `filtered-read`. It is open.

**How it shows.** Hospitals may read back 1.5 bytes for each committed one, besides one reading before a drop. Four runs at `eaad903e` gave 1.30 to 1.67, and four at `f1600e69` gave 1.29 to 1.60. Two of each broke the bound. No answer was wrong, and no entry was lost.

**Cause.** A trace of the bucket shows a replica that checks a segment for all, and within a second reads it again for its own drop, or the reverse. Each repeat adds 0.08.

**What was tried.** A node's drop waited for its own check, and used that. Eight runs gave 1.27 to 1.39, but for one of 1.60. That one had the reverse order, and a second reading of three segments that is not traced.
The change was not kept: it touched the rule for the last copy, and did not end the failures.

**Test.** The story and its bound are unchanged, but CI does not run it. `TestKnownBugReplicasThatDropReadTheArchiveManyTimes` shows the wider waste, and not this case.
