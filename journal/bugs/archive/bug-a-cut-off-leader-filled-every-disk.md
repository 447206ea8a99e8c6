# A leader that could not reach the archive filled every disk

**Who found it.** An independent check of storage (S15).

**How it showed.** Only the leader lost its mount. No node then dropped anything, and the status blamed the store.

**Cause.** Only the leader's findings are recorded, and it had none. Every drop waited for a recorded check.

**Fix.** [Acceptors need no recorded check](bug-acceptors-dropped-on-an-old-check.md). Replicas do, and damage and seals must be recorded too. So a leader that has missed the archive for 20 s hands over, if a majority of the acceptors have found it.
The wait is twice the time that a node takes to miss a silent store. Without it, an outage for all could move the lead for nothing.

**Cost.** One change of leader.

**Tests.** `TestALeaderThatAloneCannotReachTheArchiveHandsOver`.
