# A watcher never saw the fork of a halted log

**Found by** an independent check of audits and receipts (N12).

**How it showed.** With over 200 charters and no anchor, a watcher that had missed a few said "unknown charter" at every turn.

**Cause.** An exhibit leaves out a long shared line, and the watcher fetched charters only for a head.

**Fix.** It fetches those that an exhibit rests on, too.

**Cost.** None is known.

**Tests.** `TestAForkIsFoundInAnExhibitThatLeavesOutTheSharedCharters`.
