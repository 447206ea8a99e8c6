# Two valid receipts that disagreed were never a fork

**Found by** an independent check of audits and receipts (N11).

**How it showed.** Era 1 was signed twice from old backups, once with a new root key. Both receipts verified, and their audit was NOT DECIDED.

**Cause.** A lineage holds one root key for an era, so the second era's charter passed for a forgery.

**Fix.** The auditor judges such a recovery in a lineage of its own. If a block is certified under each, that is a fork at the lower base. No node is named.

**Cost.** None is known.

**Tests.** `TestAnEraThatWasSignedTwiceWithTwoRootKeysIsAFork`.
