# `node recover` moved the log off its volume

**Found by** an independent check of the operator's tools (O07).

**How it showed.** `data_dir` was a symbolic link to an encrypted volume. After a recovery, new orders were in a plain folder beside the key.

**Cause.** The link itself was renamed.

**Fix.** The link is followed first, even if an attempt that was cut short has left it dangling.

**Cost.** None is known.

**Tests.** `TestALinkedDataFolderStaysOnItsVolume`.
