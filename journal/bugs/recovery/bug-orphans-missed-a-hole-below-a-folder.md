# `kestrel orphans` missed the blocks below a folder's first

**Found by** a second independent check of the operator's tools (Z08).

**How it showed.** A restore stopped at a hole in the archive, and saved what lay beyond it. Given that folder, `orphans` listed positions 50 to 89 of a log that went on from 20, and exited 0.

**Cause.** It looked for gaps only inside a folder's runs of blocks.

**Fix.** The parent of each run must be kept, or in some source, as for a commit.

**Cost.** None is known.

**Tests.** `TestOrphansNamesTheBlocksBelowAFoldersFirst`.

`TestEntriesBeyondALostSegmentAreListedAfterARestore` had required exit code 0 in just this case. It requires 1, and the same list.
