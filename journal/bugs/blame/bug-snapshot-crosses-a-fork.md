# A snapshot made a node serve the other branch of a fork

**Found** in earlier work, and carried on the list of known bugs. Who first saw it was not recorded.

**How it showed.** A liar had two branches of one round certified, and sent a node the snapshot of the other. Until the alarm came, a plain read there got other entries than the node had served before.

**The cause.** A snapshot hides the blocks before it, and within one round both branches have the same charters. The node served whatever its newest block descended from.

**The fix** is in `replicate/history_skips.go`. The block from which a node has skipped stays on its disk, below a hole. Before the server gives a page, a lookup, a receipt of a position, a head,
a writer's number or a duplicate lookup, headers must lead from the node's chain down to each such block of its era. They may come from any peer or the archive, since each is named by its hash.
On another branch they never do, and head gossip then raises the alarm. The rule is read off the disk, so it outlasts a restart, and needs no new file or message.

**The tests.** `TestANodeThatASnapshotHasMovedToAnotherBranchServesNothing` in `replicate`, and `TestANodeThatMayHaveLeftItsBranchAnswersNothingFromItsChain` in `server`.
They replace an expected failure in `chain`, which showed only that the snapshot is installed. It still is.

**The cost.** After a snapshot, or a start with a hole, the first answer waits for a few dozen headers. If none has them, calls wait 10 s and then get a retryable error, so clients turn to another node.
If they are lost on every node and in the archive, that node serves nothing until it is erased, or the log is recovered.

**What it does not do.** The moved node still votes, and passes on new appends' receipts, until the alarm halts it. Those may be of either branch at any node, and the client or the node keeps their commits.
A node whose disk has lost its last commits cannot know that it served them.

**Failed attempts.** First an open read alone was made to end where the branches fail to join (`TestAReadDoesNotGoOnFromOneBranchOntoAnother`). That left every read that began later.
Then a snapshot was refused unless the headers came with it. In the attack `ghost-skip` the victim then stayed on the ghost, and no node learnt of the fork, since only the install spreads the other branch's certificate.
And honest sources that were still copying evidence lacked those headers, in 3 of 40 simulated histories.
