# An unmounted backup left the cluster healthy

**Who found it.** An independent check of storage (S06).

**How it showed.** An archive that is only a backup was unmounted on a quiet log. A minute later the status said `Healthy`.

**Cause.** A missing marker was no problem until the log had recorded one, and the log never records a backup's.

**Fix.** It is a problem at any node that has found a marker before.

**Cost.** None. An acceptor that starts while the backup is unmounted still marks the empty place, and the log is copied there anew.

**With two stores it came back,** since a place with no marker was then taken for wiped after 10 s. A log's only store is no longer begun afresh, and nor is a folder whose address has left the file system in which its marker was.
The folder's inode would tell more, but a store that is wiped by making its folder anew must still be filled. A node forgets the file system when it restarts, since the number does not outlast a reboot.

**Tests.** `TestABackupThatIsUnmountedIsMissed`, `TestALogsOnlyStoreIsNotBegunAfresh` and `TestAFolderThatHasLeftItsFileSystemIsNotBegunAfresh`.
