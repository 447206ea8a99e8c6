# Connections that a firewall had forgotten held up old reads

**Found by** an independent check of the core (A72).

**How it showed.** A firewall before the bucket forgot its open connections. A JSON read of an archived entry got three 503s, and its entry after 78 s, though the bucket answered each new connection at once.

**Cause.** Each try spent all its time on one dead connection of the pool, and the next try took another.

**Fix.** A call that times out closes the pool's idle connections.

**What is left.** The first call still waits for its whole timeout, which is 25 s for a read.

**Test.** `TestForgottenConnectionsCostOneTimeout`. **Cost.** New handshakes after a timeout.
