# A replica that had missed every replacement never followed again

**Who found it.** An independent check of the core (X03).

**How it showed.** A replica was off while all the acceptors were replaced. It came back on its own disk and address, and its hospital could neither append nor read.

**Cause.** It asked only the members and seeds that it knew. The leader sent replicas nothing.

**Fix.** Every 20 s the leader sends each replica that is not following an empty ask. One that knows of no leader takes the sender for a seed. Earlier releases accept that frame and do nothing.

**Left.** Gateway-only nodes are not hailed, since they do not verify the log.

**Cost.** The leader dials each absent replica three times a minute.

**Tests.** `TestAReplicaThatKnowsNoLivingAcceptorIsFoundByTheLeader`.
