# One node's `discard` dropped the last sound copy

**Who found it.** An independent check of storage (S11). It had been noted as a limit.

**How it showed.** One acceptor of three had `discard`, so the log discarded nothing. An object rotted while that node had the last other copy. It dropped that unread.

**Cause.** `Keeper.owed` was empty at a node with `discard`. `History.retain` did the same for such a node with no address for the archive.

**Fix.** From protocol version 7 such a node goes by what the log has declared, and reads back the rest. With no address it drops only what is declared.

**Cost.** `discard` at a minority does not keep that node's disk from filling while the archive is away. At version 6 each node still goes by its own settings.

**Tests.** `TestNoSeatedNodeDropsOnAnotherNodesCheck` and `TestOneNodesDiscardDropsNothingThatItCannotReadBack`.
