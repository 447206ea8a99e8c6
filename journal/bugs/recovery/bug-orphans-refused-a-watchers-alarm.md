# `orphans` could not read a watcher's copy with an alarm

**Found by** an independent check of the fixes to recovery, audits and keys (G08).

**How it showed.** It exited 2, and wrote no list.

**Cause.** It takes any unknown JSON file for what is left of a receipt, and so took `alarm.json`.

**Fix.** An `alarm.json` that lies beside its branch's bundle is passed over.

**Cost.** None is known.

**Tests.** `TestOrphansTakesNoWatchersAlarmForADamagedReceipt`.
