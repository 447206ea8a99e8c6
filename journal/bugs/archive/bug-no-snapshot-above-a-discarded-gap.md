# With `discard`, no snapshot was stored above a gap

**Who found it.** An independent check of the operator's tools (Z01).

**How it showed.** An outage longer than the retention left a gap in the archive. A later restore gave up all 4,800 entries that had been archived after it.

**Cause.** Acceptors store a new snapshot once the last is below a gap that they know of. With `discard` a gap is no damage, and nothing looked for one.

**Fix.** Such an acceptor lists the blocks above the oldest snapshot that would do, and goes on from where it last listed.

That alone kept the entries, but the restored log was never healthy, since the archive lacked the gap's headers. From protocol version 7 such an acceptor therefore owes the archive its evidence, and puts that back.

**Left.** Until the first checkpoint after the gap there is no snapshot to store.

**Cost.** Three listings every few seconds at each such acceptor, while the log grows.

**Tests.** `TestALogThatDiscardsGetsASnapshotAboveWhatTheArchiveMissed`.
