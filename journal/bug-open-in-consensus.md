# Four admitted faults of consensus, reproduced and still open

Each had only been reasoned about. Each now has a test that shows it, and is expected to fail.

| What happens | Test | Why it is open |
|---|---|---|
| Once a liar has forked a round, a corrupt source can move a node to the other branch by a snapshot. Head gossip finds that afterwards | `chain`: `TestKnownBugASnapshotMovesANodeToAnotherBranchOfItsRound` | Tried: a snapshot came with the headers that descend to the node's last commit, and was refused without them. That stopped the move, and the simulator's histories passed. But in the attack `ghost-skip` the victim then stayed on the ghost and no node learnt of the fork, which is worse. A refused snapshot must first raise the alarm. Also, an honest source that is still copying evidence lacks those headers (3 of 40 histories). Since then an open read at least ends where the branches fail to join, and raises the alarm (`TestAReadDoesNotGoOnFromOneBranchOntoAnother` in `server`). It used to go on with the other branch's entries. An independent check saw that test fail without the fix, and by reading found no false alarm: every span is linked to the node's own chain, and the detector verifies both commits |
| A bare majority, of which one has restarted, waits for a vouch | `sim`: `TestKnownBugALiveMajorityWithARestartWaitsForAPerson` | The nodes see just what they would if that disk were old, and going on would then lose entries. A counter outside the data folder would not help when a whole machine is restored, which is the usual backup |
| A leader commits a block with one node, and shows another a later round that leaves it out. The log halts until it is recovered | `paxos`: `TestKnownBugALieThatForksNothingHaltsTheLog` | The liar's own vote would certify the later block, and it may have shown that certificate to a client. So the honest nodes cannot tell this from a fork. Going on would also need a charter whose base is below a promise |
| A liar raises one node's round number while another is away. As a bare majority, those two then stall for as long again | `paxos`: `TestKnownBugPumpedRoundNumbersStallABareMajority` | Not yet tried. A matchmaker's signature is no cure, since the liar is one. A limit that grows with the time since the last charter would be, but then a wrong clock could cause the same stall |
