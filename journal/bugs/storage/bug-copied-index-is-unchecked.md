# A new node keeps a false index that it has copied

**Open.** Found by a review of the known issues (K39).

**How it shows.** In `TestKnownBugANewNodeKeepsAFalseIndexThatItHasCopied` the source leaves out every row. The new node calls 0 entries of 200 the whole history.

**Cause.** The copy is never compared with the log.

**A fix, not yet tried.** Build each copied stretch again from the outlines, in the background. Digests would need the bodies too.
