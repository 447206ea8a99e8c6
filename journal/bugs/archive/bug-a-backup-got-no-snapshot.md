# An archive that is only a backup got no snapshot

**Who found it.** An independent check of the operator's tools (Z02).

**How it showed.** With `expire=`, such an archive could not be restored from once its first object had expired. The status said `Healthy` to the end.

**Cause.** The chores that keep snapshots, outlines, recoveries and charters waited for a marker that the log had recorded. It never records a backup's.

**Fix.** They go by the same view of a backup as [its scrub](bug-a-backup-was-never-mended.md).

**Cost.** A backup gets the objects that any archive does.

**Tests.** `TestABackupGetsSnapshots`.
