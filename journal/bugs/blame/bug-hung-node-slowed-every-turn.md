# One hung node slowed each of a watcher's turns

**Found by** a reading of the journal and the documents for what was still open (K117).

**How it showed.** With one node paused, each turn took a whole timeout.

**Cause.** A turn waited for every node's head.

**Fix.** A node that has let a request time out is asked in the background, and is in the next turn after it answers.

**Cost.** It is compared up to one turn later.

**Test.** `TestAHungNodeSlowsOnlyOneTurn`.

**Left.** The copy is never pruned (`TestKnownBugAWatchersCopyIsNeverPruned`). To prune what the archive has sealed would rest the auditor's evidence on the store of those whom it audits, so that was not done.
