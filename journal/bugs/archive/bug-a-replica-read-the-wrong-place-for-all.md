# One replica read the wrong place back for all

**Who found it.** An independent check of storage (S12).

**How it showed.** While the archive was being moved, one replica still had the old address. The acceptors dropped entries on its reading, though their object was damaged in the new place.

**Cause.** Acceptors took one node's word for a check, and both places have the same marker. A liar could do the same.

**Fix.** [Each acceptor reads for itself](bug-acceptors-dropped-on-an-old-check.md), from its own address.

**Cost.** As there.

**Tests.** `TestNoSeatedNodeDropsOnAnotherNodesCheck`.
