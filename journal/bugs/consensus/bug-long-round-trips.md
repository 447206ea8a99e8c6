# Where round trips were long, no replacement ended, and leaders came and went

**Found** in earlier work, and carried on the list of known bugs. Who first saw it was not recorded.

**How it showed.** With round trips of 1.6 s between all nodes, writers [got no receipt](../client/bug-timeout-follows-timeout.md) until the network was mended. On starved processors, a replacement took over 90 s.

**Causes.** There were three.

1. *The harness.* A packet between two slow links took its place in the second one's queue at a time still to come. Every packet from a nearer host then found that queue full, and was dropped.
   So with `delay_ms` over 200 no client could even connect. That alone explains why there was no receipt at all. A link now queues first, and delays afterwards (`outside/network.go`).
2. *The core's timeouts were fixed.* With the harness mended, appends still waited over 45 s, and the log lost its leader again and again. A planned change gave its pre-vote 500 ms, so beyond that round trip
   no node was ever seated, and a leader that tried twice stepped down. A newcomer had to be within 150 ms of the leader's height. **So under steady appends no replacement ended at a round trip of 180 ms.**
3. *A client gave each try at a node 5 s,* however often that had proved too short. A new stream and its fresh head take about five round trips. On whole nodes, round trips of 3.6 s then gave no receipt in 45 s.

**Fix.** A reply repeats its heartbeat's time of sending, so each node knows the round trip of the quickest majority of the acceptors. For each 150 ms of that, the clock of the core's timeouts runs once more
as slow, up to 32 times (`paxos/stretch.go`). Below 150 ms nothing changes. The pace of blocks and `replace_after` keep real time, as heartbeats did [at first](bug-slow-leader-stays.md#the-fix-stopped-the-log-where-every-link-was-thin). A follower times the other acceptors only when its leader, or its own last measure, says that they are far.
Within one call, a client gives a node that has run out of time 10 s at its next try, and then 20.

**Tests.** `TestMembersChangeWhenEveryRoundTripIsLong` in `internal/lab/sim`, of whose twelve cases ten fail without the fix, and `TestALeadersSlowAnswersStretchNoTimeout`. `TestACallSucceedsThoughEveryNodeOutlastsTheFirstTry` in `client`.
With real processes, `outside/run 1 far-apart` broke no promise in one run, and its replacement took 71 s.

**Cost.** Heartbeats have two more fields. While a majority is far away, a dead leader is missed, and a liar suspected, later by the same factor. A liar can cause that only while the quickest majority needs it.
The stretch also [kept a leader whose own link was slow](bug-slow-leader-stays.md), until that was fixed.
A call can wait 20 s for a dead node, though others are tried beside it.

## What is left

Such a network is slow. Its sudden onset costs an election of about 14 s. An append takes 4 s, so a writer with a timeout of 2 s times out at each first try, and gets its receipts in bursts, mostly 4 to 10 s apart.
In one run with the fix, on three cores that another cluster and the simulator shared, two writers had gaps of 21 and 26 s, and 13 appends waited 46 s. That was not seen on whole nodes with a virtual clock.
One newcomer that is far from a near majority stretches nothing, and [may not be seated](bug-reseating-without-end.md).

**Starved processors can still stop the log.** `outside/run 403 races` was run once with the fix, at low priority on three cores of a machine whose load average was about 170. For about 50 s there was no leader, and the status showed no quorum for longer.
A replacement took over 90 s, and appends waited up to 112. It broke 7, 11, 33, 43, 45, 55 and 57, each by waiting, and 46 by reading at leavers that had left. The audit found no fork.
The harness's network shares those processors. All through the stall, the nodes logged that their connections to each other timed out: 163 times at the 2 s for connecting, and 9 at the 5 s for a handshake.
Those limits were fixed, and so was the 4 s after which a connection with no progress is closed. [They now grow](../../design/growing-timeouts.md), and that page has later runs on starved cores.

### A new client could not connect (fixed)

A new client's first call takes three round trips. Its search for the members closed its connections and began again every 3 s (`surveyTimeout`), so from a round trip of 1 s it never ended.
This was found on whole nodes with a virtual clock. A search that has run out of time is now followed by one of 6 s, and then of 12.
`TestANewClientConnectsAcrossALongRoundTrip` fails without that, and with it connects and appends at a round trip of 1.2 s. It did so at 2.4 s too, in 36 s. It was not run on real processes.
The cost is that, while some address hangs, a new client can take up to 12 s to notice that another node is back, where it took 3.

### A newcomer could fail to catch up (fixed)

On whole nodes with a virtual clock and round trips of 1.6 s, most replacements had not ended when their runs did, after 60 to 240 s. Where its height was looked at, the newcomer was still at 0.
A frame was dropped if it had waited 1 s for its connection (`staleAfter` in `internal/peer`), and connecting takes three round trips. So from about 330 ms, the reply that opens a lane is lost.
That lane closes after 10 to 15 s of rest. The newcomer's stretched timeout has it ask again after 11 s, then 22 and then 44, and mostly another node. So each reply is lost in the same way.
With real processes, replacements at that distance had ended, in 42 and 71 s.

The time that a successful try takes to connect now makes no frame stale. `TestAFarNewcomerGetsRepliesToItsFetches` fails without that, and four simulated replacements of four then ended, in about 27 s.
The cost is that a frame can be delivered some seconds later than before, which the protocol allows.

### Appends can wait over 45 s

An independent check saw that in `outside/run 709 far-apart`. [The causes were in the client](../client/bug-far-writers-fall-behind.md), and are fixed.
