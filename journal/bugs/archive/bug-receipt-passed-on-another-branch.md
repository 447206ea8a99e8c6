# `archive read --receipt` passed an archive of another branch

**Found by** a second independent check of the operator's tools (Z16).

**How it showed.** It exited 0, and printed another order at the receipt's position.

**Cause.** It compared only the era and the position.

**Fix.** It compares the receipt's block with the archive's at that height.

**Cost.** One more read for each receipt.

**Tests.** `TestAnArchiveOfAnotherBranchFailsAReceipt`.
