# Leavers took away what they had been refused to drop

**Who found it.** An independent check of storage (S07).

**How it showed.** One bit rotted on MinIO's disk. The acceptors rightly kept that object's entries beyond their retention. They were replaced one at a time, each was released within 5 s, and the entries were lost.

**Cause.** While the archive failed, a witness waited only for what its own retention covered. Nobody asked for what a leaver had kept beyond that. And [the object was never mended](bug-rot-in-the-store-passed-for-a-passing-fault.md).

**Fix.** A witness must hold whole every block that it doubts the archive has: its own gaps, the damage that the log records, and everything if it cannot read the archive. Otherwise the leaver is kept until the archive is mended, the blocks are written off, or two hospitals waive it.

**Not chosen.** Waiting only while the witness's own drop is refused misses newcomers that have nothing due yet.

**Cost.** Once retentions are full, no leaver is released during an outage of the archive without a waiver. The newcomer has its seat meanwhile, so no append waits.

**Tests.** `TestALeaverIsKeptWhileTheArchiveMayLackWhatNoAcceptorRetains`, with the archive away and damaged.
