# One block could stop every fresh filtered read

**Found by** [an independent review of the data path](../../checks/review-data-path.md).

**How it showed.** A block had four full packs of one key, in which every other entry's condition failed. Any writer may send those.
The Go client took 12 s to check the block for a fresh read of that key, and `kestrel read` gives up after 10 s without progress.

**Cause.** For each entry's receipt the client built the tree over the listings anew, and that hashes every skip.

**Fix.** It builds the tree once for a block, and a pack's receipts share one placement. The same block takes 0.1 s.

**Test.** `go test ./client -run TestAFreshFilteredReadProvesEachPackOnce`

**Cost.** None.
