# An anchor stopped trims, self-healing and replacement

**How it showed.** After the weekly `consortium anchor`, with no fault, nodes that retain 32 MB grew to 300 MB, and a dead member was never replaced.
It lasted until something else opened a round.

**Cause.** The reconciler took its round for uncertified unless its charter was the very object that the lineage held. An anchor replaces that
object with an anchored copy. So did a reload from the charter store, after 1,024 other charters had pushed the present one out of memory.
If that reload failed, the chain had no charter at all, and the core would have panicked.

**Fix.** Charters are compared by round, here and where the node logs "round certified". The chain *pins* the charters of its committed and
pending blocks, so the lineage never lets go of them.

**Tests.** The simulator has a registrar now. `TestAnAnchorStopsNeitherTrimsNorHealingNorReplacement` and `TestAnchorsAtAnyMoment` in `internal/lab/sim`
(`-seeds 5000` for more histories), and `TestTheChartersInUseOutlastAStreamOfOthers` in `internal/consensus/chain`.

**Cost.** None that could be measured.
