# A new spare gave a receipt that did not verify, and answered no resend

**Found by** an independent check of audits and receipts (N15, N17).

**How it showed.** A spare joined a trimmed log after an anchor. Its receipt of an earlier order lacked the charters, with no error. A resend of that order was never answered.

**Cause.** Only a node with a role, or a replica, copied the charters below its anchor. The server did not check that a receipt's lineage was whole.

**Fix.** A spare copies them too. Until a node has them, it says so in place of the receipt.

**Cost.** A spare keeps the whole lineage, at about 5 KB a charter.

**Tests.** `TestASpareCopiesTheLineageBelowItsAnchor` and `TestANodeGivesNoReceiptWithALineageThatDoesNotVerify`.
