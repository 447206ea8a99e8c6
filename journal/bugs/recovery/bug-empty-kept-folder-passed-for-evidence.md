# A recovery took an empty kept folder for evidence

**Found by** an independent check of the fixes to recovery, audits and keys (G02).

**How it showed.** With a kept folder that was not mounted, `recover` signed away 100 acknowledged entries, and said nothing of the source.

**Cause.** An audit lets a kept folder be empty, and a recovery [reads its sources in the same way](bug-exported-bundle-ignored.md).

**Fix.** For a recovery, an empty kept folder counts for nothing, so a source with no more than that is refused.

**Cost.** The empty folder of an unused client must be left out.

**Tests.** `TestARecoveryRefusesAnEmptyKeptFolder`.
