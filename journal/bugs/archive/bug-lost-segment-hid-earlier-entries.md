# After a restore, one lost segment hid every earlier entry

**How it showed.** An independent tester took one old segment from the archive, and wiped every disk. The recovery named only that segment as lost.
In the new era, every read below it failed: "the headers that would link it to this node's chain cannot be had". `kestrel archive read` printed those entries. That broke promises 35 and 42.

**Cause.** A node links an old block by descending from the lowest header that it has with no hole above. That was the block just above the gap, whose way down leads into the gap.
The search for a position also ended at the first segment that it could not link.

**Fix.** If the short way lacks a header that the way from the last block does not need, the node takes that way. The search for a position goes on below a segment that it cannot use.

**Test.** `TestALostSegmentDoesNotHideTheEntriesBeforeIt`, which fails without either part. The tester's case passed on real nodes, in three runs of three. An independent tester later found [a case with two gaps](../storage/bug-searches-ended-at-a-gap.md).

**Cost.** A read that cannot be linked may try twice before it fails. A search in a store that is failing makes a few dozen requests, where it made one.

## The recovery did not name what the gap cut off

**How it showed.** The same tester found that the recovery did not count the blocks that no way down reaches, and that `--history` copied nothing from a folder that ended in the lost segment.
The recovery even took that folder's blocks off its list of losses. A first small test did not show it.

**Cause.** A recovery tried to link only a folder's top block. Inside a gap only a few blocks are named by later headers, so that works only by luck.

**Fix.** It links the highest block of the folder that hashes lead to. The plan carries the way there, and `--history` copies from that block down, even if it has no certificate of its own.
That also links the archive's blocks below the gap. The recovery names the blocks that survive and that no node could serve (`unlinked_old_heights`).

**Test.** `TestAFolderThatEndsInALostSegmentGivesAllThatCanBeLinked`. It also checks that the blocks named are just those that cannot be served.
On real nodes under load, a folder ended at block 615, in a lost segment of blocks 563 to 932. The new era served the first 47 entries before the fix, and 1,132 after it: all up to block 511, as the recovery said.

**Cost.** A few dozen reads of the archive for each gap, for a minute at most. The plan's format is the same.

## A folder that had only the gap's headers

[An independent tester](../../checks/fixes-tried-salvage.md) gave an old copy of a node that had dropped the gap's blocks, and kept their evidence. The recovery called the earlier blocks cut off, and `--history` copied nothing, though a repeat brought them back.
Only a folder's whole blocks in a gap had been a reason to link it. Its headers there now are too (`TestAFolderWithOnlyTheHeadersOfALostSegmentLinksWhatIsBeforeIt`).

## The charters pass over a gap

If the gap had a height of the form 2^k-1, it still cut off every earlier block (K23). But each block names its charter by hash, and each charter holds the header of its base, which names the charter before.
So a node whose way down is lost descends from the nearest base instead, and the recovery counts on that. No format changes, and nothing more is trusted.
The tests are `TestALostSegmentHidesNoEarlierRound` and `TestALostSegmentCutsOffNoEarlierRound`.

## What is left

A block whose every way down leads through the lost segment cannot be linked, and nor can the rest of its own segment be served: `TestKnownBugBlocksJustBeforeALostSegmentCannotBeReadFromTheLog`.
At worst that is every earlier block of the gap's own round, which began at the last restart or replacement. `kestrel archive read --unlinked` prints them.
A certificate alone does not show that a block is in the log, since a lying leader can have one certified and then leave it out.
No reader of the archive can tell. Let a lying leader have two blocks certified at one height, below the gap and in its round, and let the archive be left with only the first.
Take one log that went on from the first, and one that went on from the second. Above the gap the two differ only in hashes of lost headers, and in signatures on those.
Whatever serves the first block in one log serves it in the other, where readers have been given other entries at those positions.
The recovery key could vouch for such blocks, but its holder knows no more. That would change what it signs, and was not built.
