# A node on a thin link chased snapshots for ever

**How it showed.** An acceptor on links of 1.5 MB/s kept up with a light log, was stopped for 15 s, and never caught up.

**Cause.** A node that was more than two checkpoints behind was sent a snapshot, however small the blocks that it lacked. A full window of keys takes longer than two checkpoints on such a link.

**Fix.** A node counts the bytes of the outlines between its checkpoints, and sends blocks for as far back as they are smaller than its snapshot.
If the link is faster than the log, less than a snapshot's worth of outlines is made while one is sent.

**Test.** `TestBlocksAreSentWhileTheyAreSmallerThanTheSnapshot`, in `internal/consensus/chain`.

**Cost.** A node that is a little behind replays up to a snapshot's size of outlines, where it might have needed only some of the chunks. A source that has just started knows only the blocks since its own snapshot.
