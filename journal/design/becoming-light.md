# Becoming light, and keeping the store

## The problem

To make a scoped replica light, an operator had to delete its data folder. That may hold the last copy of entries that the log has discarded.
A light node's own store was no safer. It began again after an absence beyond the full nodes' lists, after any failed write, a full disk included,
and after a restore into its first epoch. And a restart dropped up to a second of blocks that readers had been shown.

## What was built

The store is still one witnessed run, but blocks may stay below it. Those *earlier* blocks are complete on the node's own word: it had proved them
from outlines, or by a list. An upgrade, a gap and a restore all end in that one state. No option below was built or timed, except those chosen.

| Choice | Not chosen | Why |
|---|---|---|
| a gap stays, and reads of it are passed on | the archive keeps each epoch's lists | 11 GB a day, a new sealed format, and no help for an epoch that too few signed. The acceptors already answer a scoped read of any age |
| | fill the gap from such reads | it would only guard against a later discard. It needs a second way to take blocks, on a weaker word |
| earlier blocks stay in the same store | a folder for each earlier run | a restore and the limit on room would each have to visit them all |
| the replica copies its entries while it runs | convert the folder before the start | a large disk takes long, and with outlines off all hospitals would be down at once. A running replica also knows the members, which the light node needs if the founders are gone |
| the sets of patients say whether a block is complete | the walk's marks | no answer had rested on those. They stand in only while the sets cannot answer |
| the first list gives the tally at the last copied block | begin at an offered root | that would leave a gap at every upgrade. A list proves its own start |
| a replica whose log stands still asks the acceptors whether outlines are off, and believes two hospitals | a field of the heartbeat | the list of members has the flag already, and the addresses too. The replica may never be sent the block itself |
| a restore cuts to the last commit that stands | to the end of the epoch before | in a slow log an epoch lasts days, and what is discarded does not come again |
| a drain needs most acceptors left that sign, but only if its node signs | count a node that does not sign as down | feeds that were broken everywhere would stop the roll that mends them |

## Wrong guesses

A read that met a gap was first just told to ask again. The Go client asks from one position earlier, to see its own last block, so it met the gap for ever.
Such a read is now passed on at once. It then showed an older fault: a discard was borne out by a read of one position, which succeeds if that is not owed.

Earlier pages were first read by the positions in each block's tally. The base is both an earlier block and the start of the run, and the run's
tally is empty there if the signers began at that block. The base's entries would have been left out in silence. Earlier pages now list the records.

## Tried by hand

A replica with 88,000 entries was killed at ten moments of its upgrade, once between the last two steps. It then gave the same read as before.
A folder of `55d34d04` stayed a replica until the switch to version 9, and then became light, with a gap of three blocks in which the feeds began.
With outlines off and every founder replaced, one replica that had been away and one with an empty disk became light, from one seed.

## What is left

- Earlier blocks have no lists, so a Go client that does not name the node goes to the acceptors first. [An independent check](../checks/check-outlines-off-and-gaps.md) mended what it met there, and below a gap after a fork.
- A block of which the replica lacked one entry is stored, but is a gap to readers.
- The replica's own packs stay in `packs/`, and nothing ages them out.
- The time of an upgrade with a large disk was not measured. 88,000 small entries took 0.8 s, once.
