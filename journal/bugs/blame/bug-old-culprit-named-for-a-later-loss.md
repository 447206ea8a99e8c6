# An old culprit was named for a later loss

**Found by** an independent check of audits and receipts (N14).

**How it showed.** Three nodes forked era 0, and left. An honest restore later gave up an order of era 1. The audit and the watcher named the three for it.

**Cause.** The proof in every recovery was added to any fork. That also ended the search for a new fork's culprit.

**Fix.** Forks, proofs and findings have an era. A recovery's proof is added only if the evidence shows a fork of that era. The text, the page, the watcher and the search go by the fork's own era.

**Cost.** None is known.

**Tests.** `TestTheCulpritOfAnEarlierForkIsNotNamedForALaterLoss` and `TestASecondRecoverysAlarmIsOfItsOwnLossAlone`.
