# A client's evidence of a fork proved nothing

**Found by** an independent check of audits and receipts (N13).

**How it showed.** With over 200 charters and no anchor, an audit of the file that the client named found no committed block.

**Cause.** The file was an exhibit, which is abridged for a peer that has the charters.

**Fix.** It is `Conflict.Bundle`, which has every charter from the last shared anchor.

**Cost.** The file is as long as a receipt's lineage.

**Tests.** `TestAConflictsBundleNeedsOnlyGenesisHoweverLongItsLineage`.
