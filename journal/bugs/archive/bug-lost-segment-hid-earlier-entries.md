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

## Spines, and buried blocks

That still left every earlier block of the gap's own round, at worst, which began at the last restart or replacement.

| Option | Result |
|---|---|
| Signed seals: a trim names the last hash of each segment that it passes, and is stored with its witnesses | Not built. It changes the trim, and has each witness look up old hashes inside the core. It helps no segment that is stored already. And a seal is written while the next segments are, so a store that loses some minutes of its objects loses the last seals too |
| The two attestations of a segment, kept as its seal | Not built. Two corrupt hospitals could sign both |
| **A spine**: the segment's bare headers, in an object of their own | Chosen. They are taken by hash, so nothing more is trusted, and it holds after a fork |
| **A buried block** counts as committed | Chosen, for where the spine is lost too, or was never written |

A seal would say that an honest node has committed a block. A certificate says that already, of the block 256 below it in its round: an honest voter holds no more than that uncommitted, in every release.
A certificate takes a majority, so a corrupt minority needs an honest vote for it. That voter holds the block, and the whole way to it from its own last commit.
It refuses a block if that way would weigh over 64 MiB, and every block weighs a 256th of that at least. Only a round's opening block is exempt, so both blocks must be of one round.
`TestAVoterHoldsNoBlockThatWouldBuryOneItHasNotCommitted` holds the bound. Liars can still have two honest nodes commit two branches, as they could have them witness two seals. That is a fork, which the rules below are for.
So a buried block has all a seal's strength, and needs no new signature. It has a seal's rules too. It counts only where no descent exists, and never across a recovery that knew of a fork. A rival in any store, or on the node's disk, fails the read.
It also fails if a store has any block at the height of the missing header. The descent knows that header's hash, so such a block is proved to be of another branch, and the first draft would have served that branch.

**Cost.** One more put for each segment, of about 250 bytes a block. No checker reads a spine, and the scrub does not: a liar that leaves one out gains only if the segment is then lost from every store.
A spine is copied by itself only where its segment is lost, so no listing grows with the log. Each read of a buried block first fails its descents, which was not measured.

**Tests.** `TestASegmentThatIsLostCostsOnlyItself`, `TestARecoveryCallsNoBuriedBlockCutOff`, `TestTheSpineOfALostSegmentMustBeCopied`, and those of `buried_test.go` in `history` and `archive`.

## What is left

If the spine is lost too, a block in the last 256 before the gap may have no way down, and nor can the rest of its own segment be served: `TestKnownBugTheLastBlocksBeforeASegmentThatIsLostWithItsSpineCannotBeProved`.
`kestrel archive read --unlinked` prints them. A scoped node reads no store, so it has the spines by way of its peers, and takes no block for buried.
A certificate alone does not show that a block is in the log, since a lying leader can have one certified and then leave it out.
No reader of the archive can tell. Let a lying leader have two blocks certified at one height, below the gap and in its round, and let the archive be left with only the first.
Take one log that went on from the first, and one that went on from the second. Above the gap the two differ only in hashes of lost headers, and in signatures on those.
Whatever serves the first block in one log serves it in the other, where readers have been given other entries at those positions.
The recovery key could vouch for such blocks, but its holder knows no more. That would change what it signs, and was not built.
