# A leader's clock that was wrong for half a second stopped the log for good

**How it showed.** One of three acceptors was off, and the leader's clock was a year ahead for half a second. The log stayed stopped, even with all three up and every clock right.

**Cause.** The leader dated a block by that clock. No other node would hold the block, yet it was the leader's tip, so every round that needed the leader had to build on it.
The simulator showed a second way: if all the clocks were wrong together, all held such a block, and then refused its children, which cannot be dated earlier.

**Fix.** A leader dates a block by the clocks of a majority of the acceptors, from their heartbeats, whenever that majority would refuse its own.
And a node takes a block that is no later than a parent which it holds.
`TestLastingFaults` then found that a node went on with its pre-vote after its clock had gone wrong. It now withdraws.

**Tests.** `TestALeadersClockThatIsWrongForAMomentStopsNothing` and `TestClocksThatAreAllWrongForAMomentStopNothing`, in `internal/lab/sim`.

**Cost.** None in speed. If most clocks are wrong together, the log takes their time, as it did before whenever such a block was certified.

**Not chosen.** Counting on from the clock that the pre-vote approved: the core's own clock stands still in pauses, so over a long term the log's time would fall behind.

**An independent check** found that the last clock of a dead acceptor counted for ever. If that had been wrong too, the leader's wrong moment stopped the log as before.
A leader now goes by the live acceptors, if they are a majority and none of those is behind the log's time (`TestTheWrongClockOfADeadAcceptorBacksNoLeaders`).
So on a log that has been idle for over a day, a slow clock that the majority needs can date a block early, where it would have refused it.

**Later.** Most clocks could be wrong together, while only a minority got the block that they dated, and another acceptor restarted. The log then waited for a vouch.
[That is mostly fixed](bug-clocks-of-the-majority.md).
