# A recovery did not say that a backup archive was left out

**Found by** a second independent check of the operator's tools (Z05).

**How it showed.** The archive had 300 later entries, and `recover` said `archive_left_out: false`.

**Cause.** The log records an archive only once it relies on it.

**Fix.** A member's own word that it has an archive counts too.

**Cost.** None is known.

**Tests.** `TestARecoverySaysThatAnArchiveWhichIsOnlyABackupWasLeftOut`.
