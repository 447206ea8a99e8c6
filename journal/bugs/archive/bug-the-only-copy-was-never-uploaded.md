# A node never uploaded the only copy

**Who found it.** An independent check of storage (S08).

**How it showed.** The archive was lost while one acceptor was off. That node came back with the first 300 entries. The status called them lost, and the runbook's `lost=` then made the node drop them.

**Cause.** Mending went down from a gap's top, and stopped at the first block that no node had. It also dropped the error of a failed upload, so a full or read-only store read as a loss.

**Fix.** Every 5 to 20 s a node that knows of a gap sweeps all of it. It closes what the archive has again, and uploads each run of blocks whose bodies are on its own disk. At the last block before a hole of its own it also asks its peers.
Runs with no entries are left, since they would only split the gap. An upload that the store refuses is reported, with the advice to write nothing off.

**Cost.** While damage lasts, each sweep reads the rotten objects again.

**Tests.** `TestANodeUploadsWhatItHoldsInTheMiddleOfAGap` and `TestAStoreThatTakesNoUploadIsNotTakenForALoss`.
