# The last copy of the sets of patients was never copied

**How it showed.** An independent check of the fixes to scopes restored a log that discards from one disk, and replaced that node (D04). It also lost one disk just after a release (D06).
Both times the status said healthy, and a scoped hospital got no new order.

**The cause.** A copy took two hospitals' word. With one source, a node concluded that no copy could be had, and so that a release had nothing to wait for.
It could not tell a source that lacks the sets from one that is still reading them, since both gave the same error.

**The fix.** A source says which it is. Once every other seated node has said that it lacks the sets, a node copies the hole, and no more, from the one hospital that has them.
It waits for a seated node that is silent, busy or still reading, and holds releases meanwhile. A scoped node is never believed alone, since its sets could grant it every patient.

**What else was weighed.** A release could wait for every acceptor, and not for a majority. That mends D06, but not D04, nor an acceptor that was off during a discard.

**The test.** `TestTheLastCopyOfTheSetsIsCopiedBeforeItsHolderMayLeave`. `TestOneWordIsNotTakenWhileAnotherAcceptorMayHaveTheSets` and `TestAScopedNodeIsNotBelievedAloneAboutTheSets` hold the guards.

**The cost.** In a log with a hole that no live node can fill, a dead acceptor that was never asked may have the last copy. Its release then takes a waiver.
A node of `0a5b7b2` cannot say that it lacks the sets, so no last copy is taken while one is seated and lacks them.

## What is left

With the outlines gone, nothing can confirm the last copy. A corrupt hospital that alone has it can leave visits out, and one can make up sets for a hole that nobody has.
The other choice is to give the scoped hospitals no orders for a year. A hash of the sets in the log would settle it, but honest nodes' sets differ in where visits are cut, so it needs a new format.
That was a known bug until [the sets were countersigned](../../design/countersigned-sets.md).

## The fix held the release of a dead node in an upgrade

An independent check killed the last acceptor of `0a5b7b2` during an upgrade (I04). It had refused the sets while it lived, but once dead it was awaited as a possible second holder.
A source's last refusal stands while it is silent. `TestADeadNodeThatRefusedTheSetsIsNotAwaitedForTheLastCopy` shows it.
