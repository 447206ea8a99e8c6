# The lead went round without end, for an acceptor that no leader could seat

**How it showed.** An independent tester of the fixes restarted one of five real acceptors while it was 1.25 s from all the others. The lead changed hands every 7 s until the fault ended, and each round left a charter.
The status took that for routine work, and never said "stuck". Appends went on. [The fix for a stranded acceptor](bug-stranded-acceptor.md) had caused it.

**Cause.** A follower reported any restarted acceptor that answered it, however late. So each leader made way for one that was no better placed, and that one began its count of 30 s afresh.

**Fix.** There are two rules, in `paxos/stranded.go`. A follower reports a node only if that answers within 400 ms, stretched as the 500 ms of a planned pre-vote are.
And a leader makes no way for an old seat that it has itself reported. That covers a node which answers heartbeats promptly and cannot be seated for some other reason: the lead moves once.

**Tests.** `TestTheStatusStopsWaitingForANodeThatCannotBeSeated` in `internal/lab/sim` keeps its case and its limit, and has two more, each for three acceptors and five. It now counts the rounds too.
"It answers everyone too late" fails without the first rule, and "it answers only heartbeats" without the second.
The tester's case was run again on real nodes, once: no round was opened in 100 s, and the status said "stuck".

The tester also found that no test needed the second clause of `mustCompareClocks`. `TestAllOfFiveClocksWrongForAMomentAndRestartsStopNothing` fails without it.

**Cost.** A restarted acceptor stays without a seat if the leader cannot reach it and the followers are over 400 ms from it, or if the leader's link to it fails after that leader has reported it, and before the reports have paused for 5 s.
The status names it in both cases, and another leader that can reach it in time seats it.

## A report never lapsed

[A second independent tester](../../checks/fixes-tried-leader.md) killed a node that had been reported, and started it over 10 s later, cut only from a new leader. That leader had once reported the same old seat, so it never made way. Appends went on.
A leader now forgets its report once no follower has repeated it for 5 s (`ageReports`). `TestALeadersOldReportKeepsNoAcceptorStranded` fails without that.
The cost is that a node which cannot be seated, and keeps going away for that long, can move the lead once at each return.
