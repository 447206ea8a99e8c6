# A follower that reached only its leader never caught up

**Found by** an independent check of the core (X06).

**How it showed.** A follower was cut off under load, and got back only its link to the leader. It was 7,900 blocks behind after a minute.

**Cause.** To spare the leader, a node that was over 64 blocks behind asked only the other acceptors, however often they failed.

**Fix.** After two silent sources in a row, or the only other one, it asks the leader, until it has caught up or the leader fails too.

**Cost.** The leader serves that catching up.

**Test.** `TestAFollowerThatReachesOnlyTheLeaderCatchesUp`.
