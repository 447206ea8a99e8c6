# Rot in a block that the next start needed was never mended

**How it showed.** With an archive and a limit on retention, one bit rotted on each acceptor in turn. Each found it, and the status said Healthy. After a restart of all three there was no quorum.

**Cause.** Backfill filled holes only from `KeepFrom` up, and with an archive that is usually above the last checkpoint, from which a start replays.
And the core read the disk only at a start. It gets the rest from a peer that is ahead, but here none was.

**Fix.** Backfill fills from where the next start would begin, and reports a hole there that it cannot fill. A node that started below its own last commit gives the core the rest
from its disk, as soon as the hole is closed (`node/replay.go`).

**Tests.** `TestRotInWhatTheNextStartNeedsIsMendedBelowKeepFrom` and `TestAcceptorsThatAllStartWithRotMendThemselves`.

**Cost.** None without rot.
