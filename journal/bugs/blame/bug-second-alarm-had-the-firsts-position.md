# A second restore's alarm had the first one's position

**Found by** an independent check of audits and receipts (N16).

**How it showed.** A restore gave up the order at position 51. The alarm said "from position 1 or before".

**Cause.** It took the lowest fork of any era in the nearby pages.

**Fix.** A report has each era's fork, and an alarm takes its own.

**Cost.** None is known.

**Tests.** `TestASecondRecoverysAlarmIsOfItsOwnLossAlone`.
