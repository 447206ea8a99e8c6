# A rotten object in the archive passed for no fork

**Found by** an independent check of audits and receipts (N07).

**How it showed.** One bit rotted in the only object that showed the other branch. The audit said "No fork" and `whole: true`.

**Cause.** An object that differed from its name, in hash or in size, was left out in silence.

**Fix.** Such an object in `evidence/` or `headers/` leaves the audit undecided. Nodes cannot delete what they have mended, so it is let pass if its bytes still hold the signature of a sound object's block at its last height.

**What was tried, and what is left.** Letting it pass whenever sound objects cover its heights would not do: those may be of the other branch.

**Cost.** An object that is wholly destroyed, or that a liar has put there, keeps audits of the archive undecided until the store's administrator removes it. A fork is found all the same.

**Tests.** `TestRotInTheArchiveLeavesAnAuditUndecidedUnlessASoundCopyStandsIn`.
