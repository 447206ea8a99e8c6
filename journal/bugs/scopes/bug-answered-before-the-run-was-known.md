# A restarted node answered before any keeper knew that it ran

**How it showed.** An independent check (G53) started a replica 40 s before the acceptors. It answered a lookup, died, and was revoked. The report had neither the lookup nor a `missing` line.

**The cause.** The keepers had only the earlier, closed run. The new run's first batch waited out a backoff of up to 10 s, and answers did not wait for it.

**The first fix** had a run's first answer offer that batch at once, and wait a second for it. After that second the node answered all the same.
On real processes, an acceptor that reached the others' peer ports, and none of their client ports, did so.

**The fix.** The node gives no entry until one keeper has a batch of this run. After 10 s it says to use another node, and notes nothing, so the refusal is not listed as a read.
Any keeper will do, its own hospital's too, and only this run's routine batches are offered. So neither a dead hospital nor a full series of lookups out of scope stops reads. A lone acceptor is its own keeper.

**Not chosen.** A report could doubt every closed chain of a released node. Each node that is stopped and then revoked, as the guide says, would leave a `missing` line for ever.

**Undone.** For a short while a revoked acceptor with closed records had no `missing` line before its replacement. That widened this bug.

**The tests.** `TestAKeeperHearsOfARunBeforeItsFirstAnswer`, `TestARunThatNoKeeperHearsOfGivesNothing`, `TestARunThatCannotSaveItsFirstBatchGivesNothingUntilItCan` and `TestANodeGivesNoOrderUntilAKeeperKnowsOfItsRun`.

**The cost.** Once in a run, answers wait until the node has opened its records and one keeper has synced a batch. A node gives no entries if it cannot save that batch, or no acceptor can take it.
Promise 82 lets a node's first read need a quorum. That now holds of the first that gives entries.

**What is left.** At protocol 6 the acceptors may be of `0161e2d`, which keeps no records, and a refusal would stop all reads during an upgrade.
There the node still answers after a second: `TestKnownBugAtVersion6ARunThatNoKeeperHearsOfLeavesNoMissingLine`. So does a gateway-only node, which does not know the version. The acceptor that it asks has a record of its own.

## What an independent check of the fix found

**G72, which the fix caused.** Only one keeper, perhaps of the node's own hospital, heard of the run at its first answer, and the rest up to 10 s later. With those two lost together, no `missing` line showed.
The node now goes straight on to tell two of other hospitals, as it did before. `TestASecondKeeperHearsOfARunAtOnce`.
