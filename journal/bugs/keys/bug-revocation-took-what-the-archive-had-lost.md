# A revocation shut out the only copy of entries that the archive had lost

**Found by** an independent check of the core (Q08).

**How it showed.** One acceptor kept the whole log, and two kept 4 MiB. The archive was lost, and the status said so. `revoke`, with no `--force`, took the first, and old entries could not be read.

**Cause.** A copy is whole by its own retention, and counts on the archive for the rest. A release heeds a failing archive, and a revocation did not.

**Fix.** While the leader reports a failing archive, no seated node or leaver is revoked unless that is forced. The refusal says to keep its disk.

**Cost.** It also refuses while the archive is only away, and whatever the node retains, since the status does not say how far back each node's share goes.

**Tests.** `TestNoSeatedNodeIsRevokedWhileTheArchiveIsLost`.
