# A read was told that entries were discarded which a node had

**How it showed.** An independent tester of the core had acceptors that discard, and a replica that had been off. A read from 0 was told that all before position 5 was discarded, though `--limit 1` gave entry 0. That broke promises 50 and 52.

**Cause.** A page needs the bodies of all its blocks. If a later one was lacking, the first was called discarded. So up to 1 MiB of sound entries below each gap was skipped.

**Fix.** After such a failure the page grows from the least, and the longest that is whole is given.

**Test.** `TestEntriesBelowADiscardedGapAreNotCalledDiscarded`, which fails without the fix. In the tester's script the eight entries below the gap are now read.

**Cost.** A read at a gap fails twice before it says so.

## Blocks that share a certificate

**How it showed.** The script still ended in "BUG". The error also named a position that was itself gone, and a second error named the true start.

**Causes.** A page had to end at a certificate, so blocks that shared one with a discarded block were called discarded too. Such a block could also be named as the start, or be passed over on a peer.
And an empty block in a gap is whole wherever its outline is. It was named as the start, though its position is that of the next entry, which was gone.

**Fix.** A page may end before its certificate, at the end of a block. Its `next` says where, and the later blocks come as outlines, to prove the earlier.
The Go client links the next page to the last block that was delivered, so a liar can hide nothing in this way. The Python client and plain readers needed no change.
A run of empty blocks is no longer named as the start.

**Tests.** `TestAnEntryThatSharesACertificateWithADiscardedOneIsNotCalledDiscarded`, `TestADiscardedReadNamesALoneBlockThatCanBeRead`, `TestADiscardedReadIsNotSentToAnEmptyBlockInTheGap`,
`TestAPageEndsBeforeADiscardedBlockThatSharesItsCertificate` and `TestAPageMayEndBeforeItsCertificateButHidesNothing`. Each fails without its part of the fix.

**Cost.** An older Go client takes such a page for a bad proof, and gets a timeout at the gap in place of "discarded". No format has changed.

## Blocks just below the named start

**How it showed.** A check of that fix on real nodes asked for the entry before each named start. It often got it, and hundreds more.

**Cause.** The start was the first block that some one node counted as whole. After a drop a node stops counting more blocks than it has lost, and two nodes may each have a part of a block.

**Fix.** From that block the node searches downwards, by reading, for where the readable run begins.

**Test.** `TestADiscardedReadNamesEntriesThatOnlyTwoNodesTogetherHave`, which fails without the fix. On real nodes, every named start could then be read, and the entry before it could not.

`TestEntriesGoOnlyBeyondBothRetentionAndKeepFrom` had expected the wrong answer: a lone spare that holds blocks 99 and 100 was to name block 100. It now requires block 99, and reads it.

**Cost.** The answer "discarded" takes up to a second longer: about half a second with one node paused.

## Those fixes made lookups time out

[An independent tester](../../checks/fixes-tried-reads.md) took one acceptor of three down. A lookup of a key with discarded entries then always failed, where it had answered in about 20 s.
A call waited for the dead peer twice over, and then searched for a start that a lookup does not use. That took 6 s, and a client allows 5.
A block that no node has is now asked for once, and lookups and resends skip the search (`TestASilentPeerIsWaitedForOnlyOnceAtADiscardedBlock`).

## A block that has lost only some of its packs

**How it showed.** A node drops packs, and not blocks. So a block at the edge of a gap can keep some entries, and it was called discarded as a whole. On starved real nodes, the entry before a named start could be read at two gaps of six.

**Fix.** Below a gap, a page ends inside that block, after the packs that are left. Above a gap, the error names the first of the block's last packs that are left.
The Go client takes such a page, and takes nothing more from that stream. So a liar cannot go on with the next block, and hide the rest.

**Tests.** `TestWhatIsLeftOfAPartlyDiscardedBlockIsRead` and `TestAPageMayEndInsideABlockButHidesNothing`. Each fails without its part of the fix.

**Cost.** The answer "discarded" takes up to half a second longer. An older Go client takes such a page for a bad proof. No stored format has changed.

## Sound blocks behind a damaged pack

**How it showed.** [An independent tester](../../checks/fixes-tried-pages.md) damaged five packs on the only node that kept them. "Discarded" then passed over 210 entries that could be read.

**Cause.** One damaged pack takes up to 4,096 blocks out of those that a node counts as whole.

**Fix.** The node first tries the block after the lost one. On real nodes all five named starts were then true.

**Test.** `TestADiscardedReadNamesTheSoundBlockAfterADamagedOne`, which fails without the fix.

**Cost.** The answer takes up to a quarter of a second longer. It does not help a read that begins in a longer gap before the damage.

## What is left

Whether an entry is left is judged by the peers that answer in time, so a silent or slow one can make the named start too late.

**Still open.** A stray pack or block inside a gap is called discarded, unless some node counts its block as whole (`TestKnownBugAStrayPackInsideAGapIsCalledDiscarded`). All such entries are beyond every node's retention.
The cure is a new peer message, which asks what packs of a gap a node has. That was not tried.
