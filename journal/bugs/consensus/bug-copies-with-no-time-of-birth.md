# Restored copies forked the log where files have no time of birth

**Found by** a check against other projects' reports (Q09), on ramfs. NFS 3 and many FUSE file systems are alike, and so is every system but Linux.

**How it showed.** Three founders were replaced, and later restored from file backups. They acknowledged a second order at position 1.

**Cause.** [The birthmark](bug-old-disks-of-an-earlier-group.md) was empty there, and an empty one shows nothing.

| Option | Result |
|---|---|
| Warn at the start | The log still forks |
| Take every such file for a copy | Each general restart needs a person |
| The inode's number | Numbers are used again, and FUSE and SMB can change them at each mount |
| The file's handle, with its generation | It would outlive `chown`. But a server may derive handles from paths, and a copy would then pass. Not built |
| The birthmark's own time of change | Writing that time into the file moves it |
| **The time of change of an empty file beside it** | No program can set it, and every copy has a later one |

**Fix.** The birthmark names a stamp and holds its time of change. Each stamp has a new name, and the folder is synced before the stamp is named and before the old one goes. So no power cut parts the two.
The stamp is backdated. If its time of change follows, the file system keeps no true one, and the birthmark always counts as a copy.
A birthmark that holds a time of birth, on a file system that keeps none, is a copy too.

**Cost.** Only where there is no time of birth: `chown -R` or `chmod -R` makes a node's files look like copies. If most acceptors then restart at once, the log waits until an operator deletes the birthmarks, as each node says.

**What is left.** Backups that were made on such a file system before this release have an empty birthmark. NFS and FUSE themselves were not run.

**Test.** `TestACopyIsNeverTakenForTheOriginal`.
