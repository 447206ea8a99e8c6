# A recovery did not say that its search for a fork was unfinished

**Found by** a reading of the journal and the documents for what was still open (K35).

**How it showed.** By the code, the search of an archive for rival segments ended after a minute, and the command then said that only later entries may be lost.

**Cause.** The limit left no trace.

**Fix.** The command names the blocks that it has not searched, says that any entry may be lost, and sends the operator to `orphans`, which reads them all.

**What was tried, and what is left.** A search with no limit was written and taken out: an old archive takes hours to list, and the log is down meanwhile. The signed recovery still names no fork then, since that would send every consumer of an old log back to position 0. A rival whose evidence object is gone is still met only by a read.

**Cost.** None is known.

**Tests.** `TestADraftSaysWhereItHadNoTimeToLookForAFork`.
