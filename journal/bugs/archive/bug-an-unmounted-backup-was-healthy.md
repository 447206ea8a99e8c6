# An unmounted backup left the cluster healthy

**Who found it.** An independent check of storage (S06).

**How it showed.** An archive that is only a backup was unmounted on a quiet log. A minute later the status said `Healthy`.

**Cause.** A missing marker was no problem until the log had recorded one, and the log never records a backup's.

**Fix.** It is a problem at any node that has found a marker before.

**Cost.** None. An acceptor that starts while the backup is unmounted still marks the empty place, and the log is copied there anew.

**Tests.** `TestABackupThatIsUnmountedIsMissed`.
