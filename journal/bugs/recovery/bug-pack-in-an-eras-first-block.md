# A pack in an era's first block stopped every node that was not recovered

**Found by** [an independent review of the data path](../../checks/review-data-path.md).

**How it showed.** A lying leader listed a pack in the first block after a recovery. The recovered acceptors took the block, so it could be committed.
Every other node refused it, with "the pack is too far ahead of the log". By the code, so would a recovered node's own start, and the next recovery.

**Cause.** A recovered node makes the era's changes when it starts. Any other makes them in that block, after its packs. So the two judged the packs in different eras.

**Fix.** An era's first block may list no pack. An honest leader never listed one.

**Test.** `go test ./internal/consensus/chain -run TestWhatARecoveredNodeVotesForEveryNodeCanApply`

**Cost.** The voters' rules changed. No encoding did.
