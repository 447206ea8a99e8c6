# A backup ignored every block below a declared loss

**Found by** an independent check of the operator's tools (E52 and E55).

**How it showed.** After `--declare-lost`, a new backup archive never got the sound entries before the hole, and an old one that lost them was not mended. The status said healthy.

**Cause.** The write-off raises `KeepFrom` past sound blocks, and the acceptors looked after a backup only from `KeepFrom` up.

**Fix.** They look after it from the first block that is owed, less those that the log has written off. They also give it the headers of those.

**A first fix** left out the headers. The backup then had the earlier entries, but nothing linked them to the new era, so no reader or restore took them.

**Cost.** While a new backup is being given those blocks, the status calls them lost, and the cluster is not healthy.

**Test.** `TestABackupIsMendedBelowADeclaredLoss`.
