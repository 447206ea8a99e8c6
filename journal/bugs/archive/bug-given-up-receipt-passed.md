# `archive read` passed a receipt that a restore had given up

**Found by** an independent check of the operator's tools (W05).

**How it showed.** The archive ended at position 1, the receipt was for 20, and the command ended well.

**Cause.** Every receipt of an earlier era than the archive's last passed unchecked.

**Fix.** It fails if a recovery overrides the receipt's block. Otherwise the archive must have that block.

**Cost.** A script that gives such a receipt must give a newer one.

**Test.** `TestArchiveReadFailsAtAReceiptThatWasGivenUp`.
