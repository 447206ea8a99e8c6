# The watcher was silent when a recovery went back below a fork

**Found by** an independent check of audits and receipts (N04).

**How it showed.** After an alarm at position 52, the recovery went on from position 1. The watcher said "No fork", and ran no hook.

**Cause.** An alarm covered any later one of its era that named no one new.

**Fix.** It does not cover a recovery that loses more.

**What was tried, and what is left.** That alone gave two alarms for one restore, when a node of the old era answered first. The first had the position of the last lost block. An alarm now goes by the recovery's own base too.

**Cost.** None is known.

**Tests.** `TestARecoveryThatGoesBackBelowAForkRaisesAnAlarm`.
