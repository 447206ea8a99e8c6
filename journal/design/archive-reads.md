# Reading the archive: ahead, and by the pack

**The problem.** An independent check found that the archive was read one piece at a time, more slowly than the peak, so a reader that fell back to it
never returned. And a lookup fetched 8 MiB for each entry.

**Ahead.** A piece takes a listing and three requests. With 50 ms a request, on a simulated clock, that gave 5 pieces a second, where the peak makes 15.
With eight pieces ahead it gives 30. That counts only round trips. The reader alone, on an imitation of S3 with the same delay, took 64 pieces of 8 MiB
at 157 MB/s, against 36 with none ahead. That is one run on a busy machine, and includes the start. It has not been timed through a node, or on a real store.

The window opens only after three pieces in a row ([since changed](readers-and-recovery.md#what-was-found-and-fixed)), so a receipt or one chunk of a spread read fetches nothing extra. A client with no node of its own
spreads a late read over four nodes in chunks of 8 MiB, and gains nothing from this.

The first version fetched a tenth of the pieces twice. A reader took eight ready pieces in a burst, and the listings that it had started on the way came back
and asked for pieces that it had passed. A run of pieces now remembers how far it has got. No piece is pushed out before it is used or a minute has passed,
so many readers at once are slower, and never make more downloads.

**By the pack.** The outlines object gives each body's size, which the checker compares with the bodies. A pack that is fetched alone is verified by the hash in its outline,
and if that fails the whole piece, and then any other, is tried. The sizes are not in the evidence, which is kept for ever. A lookup still reads the piece's outlines.

## In detail, at protocol version 9

### Where a read looks, and what it checks

A read takes the outlines first, and then only the bodies that hold the entries asked for. Each comes from this node if it can, or else from peers, or else from the archive.
For what peers need not keep, the archive is asked first, and peers too if it has not answered in 2 s.

All that comes from elsewhere is verified. A certificate is not enough, since a lying leader can have a block certified and then leave it out.
Parent and skip hashes must lead down to the block from the node's own head. That goes for the node's own blocks below a hole too. Only where the archive has lost every way down does [a buried block](../../docs/design/archive.md#objects) do without.
Headers below `EvidenceFrom` come from peers or the archive: for a read, to confirm a client's old commit, and to compare an old block that another node or a client names. If neither has them, the answer is "unavailable".

The last moments of the log are served from memory, since most readers follow its end. Old data is read past the page cache, and only a few reads at a time, so that it cannot crowd out the live writes.

## What each reader needs

An audit needs only `evidence/` and `charters/`, which hold nothing of any patient. A lookup takes the evidence and outlines, and then single packs by ranged reads.
