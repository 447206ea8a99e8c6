# A leader that could not reach a restarted acceptor left it without a seat

**Found** in earlier work, and carried on the list of known bugs. Who first saw it was not recorded.

**How it showed.** With one link cut, between the leader and an acceptor that then restarted, that acceptor got no seat for as long as the leader stayed. Any other leader could have seated it.

**Cause.** Only a leader gives seats, and it could not tell that node from a dead or a deaf one.

**Fix.** A follower's heartbeat names a restarted acceptor that answers it and has no seat. Once enough followers to make a majority with that node have said so for 5 s, the leader hands over to one of them (`paxos/stranded.go`).
An acceptor that has had no seat for 5 s shows itself to the followers, in case it hears the leader and is not heard.
As first written, this [moved the lead without end](bug-lead-goes-round.md) for a node that no leader could seat.

**Tests.** `TestALeaderThatCannotReachARestartedAcceptorMakesWayForOneThatCan`, for a cut in either direction or both, and `TestOneFalseReportOfAStrandedAcceptorMovesNoLeader`, in `internal/lab/sim`.
`TestTheStatusStopsWaitingForANodeThatCannotBeSeated` cut only the leader's link, and its node is now seated. It now cuts the other follower's too, and asserts what it did.

**Cost.** Heartbeats have one more field. An acceptor that lies, by restarting and then ignoring whoever leads, can cause a hand-over each time that it takes a seat and restarts again, 5 s apart at the least (`TestKnownBugALiarMovesTheLeadEachTimeThatItRestarts`). It could already cause rounds more often than that.
In a group of three, one follower's false report takes the lead while the third node is away, when the log depends on that follower anyway.
