# `node recover` spent its seat on a volume that was not mounted

**Found by** an independent check of the fixes to recovery, audits and keys (G03).

**How it showed.** `data_dir` was a link to such a volume. A folder was built under the bare mount point, and with the volume back the node had no vote.

**Cause.** An [earlier fix](bug-linked-data-folder-left-its-volume.md) followed any dangling link, since an attempt that is cut short leaves one.

**Fix.** A dangling link is followed only if a folder was set aside there for the same era. Otherwise nothing is written.

**Cost.** On a new volume, the operator must make the folder. An empty folder that is itself the mount point still passes for an erased disk.

**Tests.** `TestNothingIsWrittenWhileALinkedVolumeIsNotMounted`.
