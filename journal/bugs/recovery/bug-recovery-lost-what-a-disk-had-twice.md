# One bad sector cost a recovery entries that the last disk had whole

**How it showed.** An independent tester of the operator's tools zeroed one sector of the only survivor. In the lineage, that left no recovery at all, even with `--declare-lost`.
In the index, it took the log back by 229 entries, all of which were whole in the journal. A block whose certificate alone had rotted was a hole too.

**Cause.** A recovery read a folder as a running node does, which makes a hole of any damage and leaves it to a peer. It also took each folder's charters in turn,
so a folder that was behind could not make up for one that the best had lost.

**Fix.** A store that is only read goes around such damage, in memory (`blockstore/salvage.go`). It still writes nothing.

- A lost place is found by a scan of the journals.
- A lost certificate is taken from the evidence, or else the next one commits the block.
- Blocks that the node itself had given up for either reason are claimed again.
- Charters are taken from all the folders together, and from their journals if one is lacking.
- If a charter is found nowhere, the command says so. Anyone's copy of the lineage can be appended to the folder's, or `--declare-lost` goes on from the last block that can be verified.

A running node could not read those blocks, so `node recover` sets such a folder aside and copies it.

**Tests.** `TestRotInWhatAFolderHasTwiceLosesNothing`, `TestAFolderThatIsBehindGivesTheCharterThatTheBestHasLost`, `TestACharterThatNoSurvivorHasCostsOnlyWhatFollowsIt`
and `TestOldBlocksThatOnlyASalvageCanReadReachTheEra`. Two older tests required that a rotten certificate be a hole, and no longer have that case.

**Cost.** A folder with such damage, or with a hole among the heights of its journals, has its block journals read in full, which takes as long as a start with no catalog.
One that is set aside needs room for a second copy. Blocks whose charter is in no one's hands cannot be verified, and are not kept.

## A node's own folder

If the plan was made from a copy, the node's own folder could have other rot, and nothing said so. `node recover` now reads back all that the log must keep,
and names what is still rotten when it has done. The copy has those blocks, and `--history` [can now be given late](bug-recovery-named-the-wrong-history.md).
The test is `TestRotThatOnlyANodesOwnFolderHasIsNamedAndCanBeMended`. The log is down for that reading too, on each node.
