# The guide's cure did not mend a watcher's charters

**Found by** an independent check of audits and receipts (N06).

**How it showed.** After one bit rotted in `lineage.evidence`, every audit of the copy was NOT DECIDED, even once `runs.evidence` had been deleted.

**Cause.** The store of charters only grows, so the damaged bytes stayed.

**Fix.** A watcher that starts with no runs takes them out, and fetches the lost charter as it walks the copy.

**Cost.** None is known.

**Tests.** `TestRotInTheChartersIsMendedOnceTheRunsAreDeleted`.
