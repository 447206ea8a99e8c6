# An unchecked segment was uploaded over and over, until its folder could not be listed

**How it showed.** While no second hospital checked it, each segment was uploaded again every few seconds: 86 copies of one in four simulated minutes.
A folder with 65,536 names was refused by every listing, so the archive could then never be read again.

**Cause.** When two checkers had got nowhere, the upload's turn went round, and each node made a new copy. The listing had a bound on memory, and failed at it.

**Fix.** A node whose own upload still reads back offers that again. A large folder is listed in parts, within the same bound.

**Tests.** `TestASegmentThatNoOneChecksIsUploadedOnceByEachNode`, `TestAFolderIsListedHoweverManyNamesItHas`.

**Cost.** None in a sound archive. A folder that a corrupt node has filled is slow to list.
