# A spare said "try again" for ever for a discarded time

**Found by** [an independent check of gaps](../../checks/check-gaps-and-audit.md) (K112).

**How it showed.** `kestrel read --since` at a spare alone never said that the entries were gone.

**Cause.** The reader needs a commit of the block before its time. A spare holds no evidence, and asked others only for evidence that is sealed.

**Fix.** It also asks for that of a discarded block, and checks it against its own chain. To answer from the declared gap alone would be wrong when the time's first entry is just above the gap.

**Cost.** One fetch of evidence for such a read.

**Test.** `TestASpareFindsTheCommitOfADiscardedBlock`.
