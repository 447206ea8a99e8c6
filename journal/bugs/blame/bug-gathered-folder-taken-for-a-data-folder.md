# A folder of evidence was taken for a data folder, and hid a fork

**Found by** an independent check of audits and receipts (N01).

**How it showed.** A folder had a watcher's copy in `evidence/`, and two receipts that disagreed. Its audit said "No fork", and exited 0.

**Cause.** Any folder with `evidence/lineage.evidence` passed for a data folder, and of those only `alarm/` and `kept/` were read besides.

**Fix.** A data folder must have a catalog or segments. Even then, all that its stores do not cover is read too.

**Cost.** None is known.

**Tests.** `TestEveryFormOfEvidenceGivesEachToolTheSameVerdict`.

A second independent check found the same in `kestrel orphans` (Z04), which shares the fix.
