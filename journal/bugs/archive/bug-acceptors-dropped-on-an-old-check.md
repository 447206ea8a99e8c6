# Acceptors dropped on a check that was made for another node

**Who found it.** An independent check of storage (S09). It had been noted as a limit.

**How it showed.** One acceptor's drop had an object read back. The object then rotted, the other two dropped its entries on that check, and they were lost. The status said `Healthy`.

**Cause.** [A check was shared](../../design/read-back-for-all.md), and stayed fresh for a sixteenth of the time that a block had been held. A node that read for itself kept that reading until the block's file went, however much later.

**Fix.** A node with a seat, and a leaver, reads back all that it drops. It reads a block again when its file comes due, unless it has done so within 30 s.

**What the first form broke.** The story `lasting-damage` failed: drops went on 35 s after a backup was put back, where it allows 20. Seven acceptors' reading filled their links, and mending waited behind it.
So a node reads nothing back while the log records damage. Its reading takes more than 60% of the link only while that has no queue. And the reading that closes a gap also ends the damage, which took a second one. With the three together, drops went on after 6 s in one run. The story still failed now and then, for [another cause](bug-damage-outlasted-its-mending.md).

**Replicas.** A replica reads for itself too, if its bodies came at under 1 MiB/s. On a busier log replicas still share checks, since sixty readings of the peak are 9 GB/s.
There, [the last to drop a block](bug-a-busy-replica-dropped-the-last-copy.md) read it back too.

**Cost.** In the story `full-retentions`, with seven acceptors and four replicas all dropping, the archive sent 7.99 bytes for each that it took, against 2.00. That story's bound rose by one for each acceptor.
An acceptor needs a link to the store that carries the whole log. With a quarter of that, as `TestDropsKeepUpWithSixteenSegmentsASecond` gave it, its drops fall behind.

**Tests.** `TestNoSeatedNodeDropsOnAnotherNodesCheck` crosses the store's state with roles and settings. `TestBlocksAreReadAgainWhenTheirFileGoesMuchLater` has the late file.
