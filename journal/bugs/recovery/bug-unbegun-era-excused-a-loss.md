# An era that never began excused a loss

**Found by** an independent check of the operator's tools (W01).

**How it showed.** Era 1 was signed from a stale backup before the receipts came. Given 50 receipts beyond its base, a second recovery signed with no `--give-up`, and knew of no loss.

**Cause.** Whatever any signed era overrode counted as dealt with, though that era's operator may never have seen it.

**Fix.** All that is proved of the base's own era counts. A dry run also says at which loss the real one would stop, and damage in the registrar's own lineage is refused as that in a folder is.

**Cost.** Whoever begins again must repeat `--give-up`.

**Tests.** `TestAnEraThatNeverBeganExcusesNoLoss`, `TestDamageInTheRegistrarsLineageIsNamed`.
