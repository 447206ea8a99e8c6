# A lying leader could starve a member until self-healing replaced it

**Found by** a reading of the threat model (K83), and then shown in the simulator.

**How it showed.** The leader repeated one old heartbeat to a member, and sent it no blocks. The witnesses found that member behind, and a spare took its roles. A leader that told the truth, and answered no fetch, did as well.

**Cause.** While a leader is heard, a node took only its word for what was missing, and asked it first.

**Fix.** We had thought that the witnesses must tell a starved member from a slow one. They need not: a witness sends heartbeats to the member that it watches, and those show its height.
Once enough acceptors for a self-healing have been ahead for 300 ms, the member fetches from them in place of the leader. It still has one fetch at a time.
A second fetch beside the first was not chosen, since it would double what a member on a thin link is sent.

**Cost.** In a group of three, one follower that claims too much can hold up another's fetch by a second.

**Not tried.** The other harms of K83, and a leader that gives a restarted member no seat.

**Test.** `TestALeaderCannotStarveAMemberUntilItIsReplaced`.
