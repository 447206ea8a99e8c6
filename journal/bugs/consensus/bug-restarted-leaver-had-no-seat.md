# A leaver that restarted got no seat while its newcomer was down

**How it showed.** An independent tester of the core asked for `n1=n4` while n4 was down, and restarted n1. Half a minute later n1 still could not vote.
Then n2 crashed, and no append landed, though two of three acceptors were up. Nothing was lost.

**Cause.** A member that is to go is a suspect from 4 s after the request, and no suspect was due a new seat. But until its newcomer is ready, the log needs its vote.

**Fix.** A suspect is due its seats while the wanted groups are not ready. It waits for a turn, as a node that has missed one does: after all
the leader's other work, and at most every 2 s for each group. Once the newcomers are ready, no try for it begins.

**Test.** `TestALeaverThatRestartsWhileItsNewcomerIsDownGetsItsSeatsBack` fails without the fix.
`TestALeaverThatRestartsWithoutEndOpensFewRoundsAndGoesOnTime` holds a liar to that pace, and has it unseated within 2 s of its newcomer's start.

**Cost.** While its newcomer is not ready, a leaver that restarts without end causes about one round a second. A try that is under way when the newcomer becomes ready ends first.

**Still open.** A second tester showed in the simulator that the bug remains if the newcomer seems ready and cannot be seated (`TestKnownBugARestartedLeaverGetsNoSeatWhileItsNewcomerOnlySeemsReady`). No fix was tried.
