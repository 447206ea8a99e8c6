# A leader whose inbound link was slow kept the lead

**How it showed.** An independent tester of the fixes slowed, by degrees, only what came in to the leader of five real acceptors. No election followed, and new writers waited until the fault ended: up to 110 s (promise 43).
Under steady appends the bug was old. On a quiet log, or with a link of 45,000 bytes a second, [the stretched timeouts](bug-long-round-trips.md) had caused it.

**Cause.** The leader's heartbeats went out on time, so no follower stood. Its own 3 s for a commit were stretched up to 96 s, and under load each block did commit, though late.
It could not tell its own slow link from a slow network. The followers had timed each other, and nothing acted on that.

**Fix.** A heartbeat gives its sender's round trip to the quickest majority. A leader steps down once its own has been over 2 s for 3 s of real time, while a majority of the acceptors say that theirs is under half of that (`outpaced` in `paxos/stretch.go`).
Where all are equally far, the leader stays.

**Tests.** `TestALeaderWhoseInboundLinkIsSlowMakesWay` in `internal/lab/sim`, all of whose eight cases fail without the fix, and `TestOneClaimToBeQuickerMovesNoLeader`, which fails if one node's word is enough.
The tester's three cases were run again on real nodes, once each: a quiet log, steady appends, and the thin link. Another node led within 10 s, and no append waited over 4.4 s.

**Cost.** Heartbeats have one more field, of eight bytes. A leader within 2 s of a majority stays, however near the others are to each other, and appends are that much slower.
A liar that answers some nodes quickly and others slowly can move the lead only where the leader has no majority within 2 s without it. The log depends on that liar there anyway, since [nodes cannot connect that far](bug-long-round-trips.md#what-is-left).

## The fix stopped the log where every link was thin

**How it showed.** [A second independent tester of the fixes](../../checks/fixes-tried-leader.md) let each of five real acceptors take in only 45,000 or 55,000 bytes a second. The leader stepped down, no other was elected, and a steady writer got no receipt for 73 to 91 s (promise 43).
Before the fix that writer went on, though new writers waited over 45 s, and a leader's death stopped the log in the same way.

**Cause.** Heartbeats kept real time, however late their answers were. The answers to a leader's came to 68,000 bytes a second, so its link filled because it led, and it seemed outpaced.
With no leader, all sent heartbeats to all, which filled every link faster than the timeouts could stretch.

**Fix.** Heartbeats give way when round trips grow. While no clock is stretched, nothing changes.

- A node that does not lead stretches its heartbeats like its timeouts. A node that is less stretched misses nothing, since its own are answered.
- A stretched leader sends every second heartbeat, which is enough for a follower that is not stretched. It is answered once in 50 ms of its stretched clock (`answerDue`).
- Followers time each other once a second, not four times.

**Tried first.** The first rule alone left gaps of 30 s on real nodes, and so did that with fewer answers. A count of the messages showed that the followers' timing of each other was crowding out the leader's heartbeats.

**Tests.** `TestAppendsGoOnWhenEveryLinkIsThin` in `internal/lab/sim`, all of whose four cases fail without the fix.
On real nodes, on a busy machine, no writer waited over 45 s. The steady writer's longest gap was 9, 19 and 29 s in three runs at 45,000 bytes a second, 5 s at 55,000, and 7 s with the leader killed; without the fix it was 71 s.
The first tester's three cases still elected another leader, and no append waited over 9 s. With the thin link that took 19 and 23 s, since the leader's link now fills later.

**Cost.** Such a network is still slow, the lead still moves there, and the steady writer's gaps are longer than the 3 s that it had under a leader that never stepped down. Much thinner links can still stop the log (`TestKnownBugVeryThinLinksStopTheLog`).
In the simulator, whose links queue all and drop nothing, the longest append of five acceptors in two minutes was under 1 s at 45,000 bytes a second, 16 s at 20,000, 56 s at 10,000, and over three minutes at 5,000.
A follower that is not stretched has 100 ms between a stretched leader's heartbeats, so a shorter hitch starts an election. A stretched node's news of its peers is up to 2 s older.

## A slow leader stayed if it was also cut from a follower

The same tester found that a slow leader of three, cut from one follower, kept the lead, and new writers waited 60 s. It could not hear the report that would have made a majority.
Acceptors that the leader cannot hear now count towards that majority, if at least one that it hears is quicker. `TestASlowLeaderThatIsCutFromAMinorityMakesWay` fails without that, and in one run on real nodes no append waited over 3 s.
So one liar's word can move a leader that is over 2 s from a majority, but only if it hears no majority without the liar. A liar can also keep a slow leader, if the quick majority needs that liar (`TestKnownBugALiarThatTheMajorityNeedsKeepsASlowLeader`).

**That fix was broken** by another tester. With two of five dead, the one quicker node was a leaver, whom no one would elect. The leader stepped down again and again, and nothing committed for 60 s.
The silent now count only if a quicker node is not leaving, unfit or a suspect. `TestASlowLeaderDoesNotMakeWayForALeaver` and `TestASlowLeaderDoesNotMakeWayForAnUnfitNode` fail without that. In the tester's case on real nodes, no append waited over 15 s.

**That was broken in turn** by a tester of the core. A slow leader of three heard only a leaver, and was cut from the third, which could have led. It stayed, and appends waited 86 s, in 3 runs of 3.
A node that may not lead now counts too, if it reaches a majority in under half of its round trip to the leader. Its majority then lacks the leader, so some of the silent are up.
`TestASlowLeaderThatHearsOnlyALeaverMakesWayForANodeBeyondIt` fails without that. In the tester's case on real nodes, the third was elected early in the fault.
By reading, a leader could still make way in vain if all of that majority are leaving or unfit.

## How thin a link stops the log

With every acceptor's link at 45 KB a second, appends waited up to 32 s. In the simulator they wait over 45 s at 10 KB, and all but stop at 5 KB.
