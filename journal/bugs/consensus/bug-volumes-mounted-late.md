# Volumes that were mounted late stopped the log for good

**Found by** a reading of the journal (K109), and then shown in the simulator.

**How it showed.** After a power cut, most acceptors started on empty folders. With every true disk back, and all restarted, there was no leader. All ten histories stalled.

**Cause.** The nodes on empty folders backed an election. Its round was booked with their new seats, which no true disk records. Every later round had to settle that one, and could not.

**Fix.** An acceptor with no record of its certified seat backs no election, unless the candidate is the certified round's own leader. No other could get its promises with such backers.
Refusing an empty folder was not chosen, since a node that has lost its disk must come back unaided.

That left a leader that ran on, as an independent check showed on real processes (BM01). So no candidate books a round while most matchmakers' heartbeats show that they have lost their seats.

**Still open.** That ends it in the simulator, but the script of BM01 still stopped the log at aaa2ff30. Why the two differ is not traced, and it has no expected failure yet.
The case of a power cut was not run on real processes.

**Cost.** After an election, such a node gets its seat one round later.

**Tests.** `TestVolumesThatAreMountedLateStopNothing`, `TestVolumesThatAreMountedLateBesideARunningLeaderStopNothing`.
