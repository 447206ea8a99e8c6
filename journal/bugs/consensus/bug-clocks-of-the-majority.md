# A node with the right time could not work with a majority whose clocks were wrong

**Found** in earlier work, and carried on the list of known bugs. Who first saw it was not recorded.

**How it showed.** In two ways. While four of seven clocks were two days ahead, a newcomer with the right time got no seat. And when two clocks of three were a year ahead for a moment, and one of
those nodes restarted, the log stayed stopped with every clock right.

**Cause.** A node refused every uncertified block that was a day ahead of its own clock, even if most acceptors had shown it that very time. Such a block, held by the leader alone, could be the only base for a round.
And a newcomer that differed from the majority called itself unfit.

**Fix.** A node remembers the latest time that a majority of the acceptors have shown it at once, and takes blocks up to a day beyond that. A majority includes an honest node, and could have certified such a block, so a corrupt leader gains no time that it could not have had then.
A follower whose own clock leaps asks the others for theirs. A node that is unfit only by its clock can now vote, so it may be seated, and may take over from a leader that is leaving if no other can.

**Tests.** `TestMostClocksAheadHoldUpNoReplacement`, `TestEveryNodeWithAWrongClockCanBeReplacedAtOnce`, `TestMostClocksWrongForAMomentAndARestartStopNothing` and `TestAllClocksWrongForAMomentAndARestartStopNothing`, in `internal/lab/sim`.

**Cost.** Heartbeats have one more field. A newcomer whose clock really is wrong is now seated too, since no node can tell the two cases apart. It votes, and the status names it and counts it as a failure, as before.
After most clocks were ahead together, the log may take that time until the nodes have restarted.

**Still open.** The memory is the process's. If too few of the running nodes saw the wrong clocks, because they were cut off or have restarted since, the log still waits for a vouch
(`TestKnownBugClocksThatOnlyTheLeaderSawWrongAndARestartStopTheLog`). They then see just what they would if a corrupt leader had made the time up. To take the block would let that leader fix the log's time in the future,
and to leave it out would lose it if it was committed and the restarted disk is old.
