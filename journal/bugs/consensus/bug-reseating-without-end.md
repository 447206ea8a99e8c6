# One restarted node with a bad link blocked every replacement

**How it showed.** One of seven acceptors restarted, and could not hear the leader, or was 300 ms away. The leader opened two rounds a second without end,
a receipt's lineage grew from 15 to 300 KB in 30 s, and another member, which was dead, was never replaced.

**Cause.** Reseating came before all other work. Its pre-vote waited 250 ms, carried the silent node's old seat over, and opened a round that changed nothing.
Then it began again. The matchmakers' reseating looped in the same way.

**Fix.** A pre-vote that is only for new seats goes on for 500 ms, and ends with no round if no seat would change. The silent process has then *missed its turn*:
it is asked again every 2 s, after all other work. After 30 s the status calls it stuck.

**Tests.** The simulator has slow links now. `TestARestartedNodeWithABadLinkHoldsUpNoReplacement`, `TestARestartedNodeThatIsFarAwayGetsItsSeats` and
`TestTheStatusStopsWaitingForANodeThatCannotBeSeated`, in `internal/lab/sim`.

**Cost.** A node that misses two pre-votes waits up to 2 s for the next. One whose round trip to the leader is over 500 ms may not be seated until its link is better.

**Later.** A leader that could not reach a restarted acceptor kept the lead, though another leader could have seated it. [It now makes way](bug-stranded-acceptor.md).
And the 500 ms are [stretched](bug-long-round-trips.md) when most acceptors are far away.
