# A node dropped bodies unread if it had lost their outlines

**Found** in earlier work, and carried on the list of known bugs. Who first saw it was not recorded.

**How it showed.** By reading, and then in tests. In each, the archive's copy of a block was rotten, or could not be read, and a node let its own go.

1. The node had the block's bodies and not its outline. That held for a hole on a replica, and for the lowest blocks on any node.
2. With `expire=`, the node lacked the block's header, took the block for expired, and read back only its evidence.
3. The node had no address for the log's archive, so it read nothing back, and dropped all that `KeepFrom` had passed.

**Cause.** What a node read back was worked out from its outlines, headers and settings, and what it dropped was not.

**Fix.** The pack store says which blocks may have a body in the files that are due, and drops only files that it has told of. The node reads those blocks back too.
It remembers which blocks it has read, and not only how far, since a file's turn can come late. Whether a block may have expired goes by the archive's own verified header.
A node with no address for the archive drops nothing, unless it is set to discard.

**Tests.** `TestBodiesWhoseOutlinesAreLostGoOnlyIfTheArchiverReleasesThem`, `TestWhatANodeTurnsOutToHoldBelowIsReadBackToo`,
`TestABlockWhoseHeaderANodeLacksDoesNotPassForExpired`, `TestANodeWithNoAddressForTheArchiveDropsNothing`.

**Cost.** Each file's index is read once before the file goes. A body whose block is unknown stands for the 4,096 blocks that could list it.
A gap in the archive now also holds up a node that has only bodies of those blocks, until the gap is mended or written off. A replica with no address for the archive fills its disk, and the status says to set one. No format changes.
