# `--back-to` signed a fork that never was

**Found by** an independent check of the fixes to recovery, audits and keys (G04).

**How it showed.** Given receipts of the era that it went back to, `recover` signed the mark of a fork, and counted none of their 100 entries as lost.

**Cause.** The receipts were compared with the survivor's last blocks, which that era had given up.

**Fix.** A block above the base, of a later era than the survivors', is compared with the base, by the lineage.

**Cost.** None is known.

**Tests.** `TestGoingBackToAnEraTakesItsReceiptsForLossesAndNotForAFork`.
