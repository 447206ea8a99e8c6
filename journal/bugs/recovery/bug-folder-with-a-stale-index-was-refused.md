# A recovery refused a sound folder whose index of records was stale

**Found by** an independent check of the fixes to recovery (H73).

**How it showed.** `node recover --history` exited 1 with "the folder is open only for reading", at every repeat, and copied no record of access.
It took only a node that had dropped a file of records since it last wrote their index.

**Cause.** Loading a store of records rewrites a stale index. Another node's folder is opened only for reading.

**Fix.** Another node's index is left as it is.

**Test.** `TestAFolderWhoseIndexIsStaleCanBeCopied`. **Cost.** None.
