# A Python follower passed from one branch to another

**How it showed.** An independent check of [the follower's trail](../recovery/bug-abandoned-branch-replayed.md) found it. A follower that was shown a few blocks of another branch went on with no error.
If its trail had dropped them by the time of a recovery, it was told to go on from too late a position. On real nodes that were all put back to a backup, it delivered an order of one branch and then a cancellation of the other.

**The cause.** Each page was verified alone. Positions had to follow, but blocks did not.

**The fix.** A page's first block must descend from the block of the last entry. A page begins at an entry, so empty blocks may lie between. The follower then gives `Head` both headers,
and the node adds the descent between them, from its disk, its peers or the archive. Headers are kept for good, even where entries are dropped.
A node that gives no proof is left for the next. A fork is `Refused`, with `REASON_FORKED`, and that is believed as any refusal is. If a recovery explains it, the follower raises `NewEra` as before.
The trail is still proved block by block, since a corrupt majority can sign [false links](../../../docs/design/threat-model.md).

**The tests.** `test_a_follower_does_not_pass_to_another_branch` and `test_a_follower_crosses_empty_blocks_at_any_node_that_proves_them`, on real nodes.
`test_a_block_of_another_branch_stops_a_follower_before_the_trail_can_drop_it` takes the place of the known bug's test, which fed the trail directly and so could see no link.

**The cost.** One more call for a page that follows empty blocks. `Head` gives a few more headers in that case, and a follower waits at a node that is too old to give them.
