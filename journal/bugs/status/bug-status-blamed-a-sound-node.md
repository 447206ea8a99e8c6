# A leader could have the status advise replacing a sound node

**How it showed.** In a known bug's test the leader said that n2 was not answering. The status advised replacing n2, which had just answered the same client.
A liar could so have operators swap honest acceptors for spares of its choice.

**Cause.** Only the leader hears every member, and followers repeat its problems. So to ask a second hospital for its *verdict* adds nothing.

**Fix.** The leader's word against a member is a claim. The status shows it and is unhealthy, since a leader that does not count on a member is a fault in any case. It advises a replacement only if the claim is borne out at first hand:

| The leader says | Borne out by |
|---|---|
| down, and the member answers | the member itself: it has no quorum or no seat, has restarted, lacks history, or has a problem of its own |
| down, and the member is silent | a second hospital's acceptor whose own pings go unanswered. Acceptors already pinged each other |
| down, of a newcomer with no seat | the client's own failure to reach it, since no acceptor pings it yet |
| stuck | the member itself, as above |
| barred | two hospitals' lists |

A member's own problems, the range that it holds and its height come from its own answer. Each line of the table says how old it is, and who relayed it. No peer message changed.

**The race.** The leader misses a dead member up to a second before the followers' pings do. A status in that second would give no command, so the client asks all once more.

**Not chosen.** To count the client's own failure against a seated member would let a liar and a firewall suffice.

**What is left.** A leader can starve a member until that member truly has no quorum, and says so. The sentences about routine work are still the leader's, and the last line names it.

**Tests.** `TestALeaderCannotHaveTheStatusAdviseReplacingASoundNode`, `TestTheStatusAsksAgainForASecondWitnessAndGivesEachLinesAge`.
