# Two stuck candidates took turns for ever

**How it showed.** All seven acceptors restarted, and five were fully connected. The other two could not hear three of those, so they could book a round and never open it. No append was taken in 100 s.

**Cause.** Acceptors stood in the order of their keys. When one stuck candidate's time was up, the other was next, and then the first again.
A candidate also did not count its own try, so it tired of the next one sooner than the others did.

**Fix.** The order turns by one place with each round that is booked and not certified, so every acceptor comes first in time. A first election keeps the old order.
A candidate counts its own try. Turning the order alone was not enough.

Also, from reading: a leader took its whole term for an outage. After a week in the lead it would have left a stuck successor alone for ten hours, and now does for 4 s.

**Tests.** `TestStuckCandidatesDoNotTakeTurnsForEver` in `internal/lab/sim`, and `TestALongTermIsNoOutage` in `internal/consensus/paxos`.

**Cost.** None. Each stuck candidate still has its turn, of 4 s and then twice as long.

## Deferring, beside a rogue

A candidate that deferred its turn used up the two seconds in which it does without the suspects' answers. So the status never asked for the vouch that would oust a rogue.
`TestRogues` found that at seeds 182 and 706 of 1,060. Since `89ec476d`, a candidate that is ignoring a suspect does not defer.
