# An HTTPS webhook stayed on a dead connection

**Found by** a check against faults that other projects' users have met (P03).

**How it showed.** No shard delivered for 130 s, and no new connection was made.

**Cause.** In HTTP/2 a timeout ends only its stream, and no ping was set.

**Fix.** A connection that is silent for 15 s is pinged, and is closed after 15 s more.

**Cost.** None.

**Test.** `TestASilentConnectionOfHTTP2IsReplaced`.
