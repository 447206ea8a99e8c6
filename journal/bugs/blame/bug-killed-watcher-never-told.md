# A killed watcher never told of given-up blocks

**Found by** an independent check of audits and receipts (N08).

**How it showed.** It was killed between saving an alarm and the end of its hook. No later start ran the hook.

**Cause.** Every saved alarm of an ended era was taken for told.

**Fix.** A file `untold` is saved before the alarm, and removed once the hook has succeeded. Earlier copies have none, so their alarms are not repeated.

**Cost.** A hook may get an alarm twice.

**Tests.** `TestAnAlarmIsToldAgainUntilItHasBeenPassedOn`.
