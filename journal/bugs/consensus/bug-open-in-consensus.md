# Three admitted faults of consensus, reproduced and still open

Each had only been reasoned about. Each now has a test that shows it, and is expected to fail. A fourth is [now fixed](../blame/bug-snapshot-crosses-a-fork.md).

| What happens | Test | Why it is open |
|---|---|---|
| A bare majority, of which one has restarted, waits for a vouch | `sim`: `TestKnownBugALiveMajorityWithARestartWaitsForAPerson` | The nodes see just what they would if that disk were old, and going on would then lose entries. A counter outside the data folder would not help when a whole machine is restored, which is the usual backup |
| A leader commits a block with one node, and shows another a later round that leaves it out. The log halts until it is recovered | `paxos`: `TestKnownBugALieThatForksNothingHaltsTheLog` | The liar's own vote would certify the later block, and it may have shown that certificate to a client. So the honest nodes cannot tell this from a fork. Going on would also need a charter whose base is below a promise |
| A liar raises one node's round number while another is away. As a bare majority, those two then stall for as long again | `paxos`: `TestKnownBugPumpedRoundNumbersStallABareMajority` | No rule without a clock can mend it. What the pumped node sees (one peer names a high number, and the other is silent) is what the returning node sees later. So whatever number the first believes after some time, the second needs as long for. A matchmaker's signature is no cure, since the liar is one. A limit that grows with the time since the last charter would be, but then a wrong clock could cause the same stall |

## A dead newcomer holds up another replacement

`TestKnownBugADeadNewcomerHoldsUpAnotherReplacement`, in `sim`. A round may seat only the certified acceptors or exactly the wanted ones (`Membership.Allows`). The cure is to allow a mixture, swap by swap. It was weighed, and not tried.
Two checks of a request count on there being no mixture: that no hospital gets a majority, and that the revoked are a minority of every group that may have been booked. Both would have to hold for every subset of the open swaps.
