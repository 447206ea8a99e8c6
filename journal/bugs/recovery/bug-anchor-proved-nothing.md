# A recovery ignored what an anchor proved

**Found by** a second independent check of the operator's tools (Z10).

**How it showed.** The published lineage had an anchor 100 entries beyond the only backup. They were signed away, with `known_lost: 0`.

**Cause.** Only commits were weighed.

**Fix.** The base of an anchored charter counts as committed, for `orphans` too. The registrar's own `lineage` is read unasked.

**Cost.** None is known.

**Tests.** `TestAnAnchorProvesItsChartersBase` and `TestARecoveryCountsWhatTheRegistrarHasAnchored`.
