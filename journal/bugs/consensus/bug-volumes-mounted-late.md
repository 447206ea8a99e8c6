# Volumes that were mounted late stopped the log for good

**Found by** a reading of the journal (K109), and then shown in the simulator.

**How it showed.** After a power cut, most acceptors started on empty folders. With every true disk back, and all restarted, there was no leader. All ten histories stalled.

**Cause.** The nodes on empty folders backed an election. Its round was booked with their new seats, which no true disk records. Every later round had to settle that one, and could not.

**Fix.** An acceptor with no record of its certified seat backs no election, unless the candidate is the certified round's own leader. No other could get its promises with such backers.
Refusing an empty folder was not chosen, since a node that has lost its disk must come back unaided.

**Cost.** After an election, such a node gets its seat one round later.

**Test.** `TestVolumesThatAreMountedLateStopNothing`.

## Beside a running leader

An independent check showed this on real processes (BM01).

**A fix that failed.** No candidate booked a round while most matchmakers' heartbeats showed that they had lost their seats. Its test passed, and the script still stopped the log.
We guessed that the simulator and real processes differed. They did not: the test asked only for one append, which the log's last round gave. Once it asked for every seat and one more election, it failed in all eight cases.

**Causes.** There were two more ways for a seat in a passing folder to become permanent.

- The leader could book no round, but it still proposed a generation of matchmakers with those seats. The block waited on its disk, and the next leader committed it. No round of that generation could be booked.
- If the late nodes started apart, the leader booked a round for the first while the rest were still silent. Its own matchmaker recorded that, and every later round needed that seat, or a vouch.

**Fix.** A node's answer to a pre-vote lists the seats that its disk does not record, so no heartbeat can be too old to show it. One function chooses the seats of both bookings and generations.
It treats such a node as silent unless most of its group have their disks, and the matchmakers can answer at once. The list rides in a field that earlier releases ignore, so it needs no switch. Their own nodes send none.

The first version also passed over a leader that had itself lost its disk, and was elected on vouches. It then tried to seat itself for ever. `TestExplore` found that in its tenth history.

**Cost.** After a vouched restart, an erased node gets its seat only once the matchmakers have theirs.
Where the matchmakers are other nodes, a running leader used to seat a majority of erased acceptors unaided. Now the log waits for their true disks, or for a recovery, as it does when the groups are the same.

**What no rule can tell.** A node that starts on an empty folder while the rest are sound is a node with a new disk, and is seated. To mount its volume then is to restore an old disk.
If that happens to most acceptors in turn, and all then restart at once, most disks that voted are gone.

**Tests.** `TestVolumesThatAreMountedLateBesideARunningLeaderStopNothing`, `TestVolumesThatAreMountedLateInOnlyOneGroupStopNothing`, `TestAVolumeThatIsMountedLateBesideARestartNeedsNoVouch`.
