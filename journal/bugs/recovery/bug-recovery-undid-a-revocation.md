# A recovery undid a revocation

**Found by** a trial in which a key was revoked while one acceptor was off, and the other disks were then lost.

**How it showed.** The recovery needed no option. The key then read an order of the new era. Only a line of the output had warned of it.

**Cause.** The revocation was only in the log, and a recovery gives up the log's end.

**Fix.** Three sources now keep it.

- A block that is given up, if any survivor has its outline.
- A note that the operator signs once the log has accepted the revocation. It is left in `PROFILE.kept`, and at the registrar's if the certificate was named in `issued/`.
  A recovery weighs notes as the log weighs requests: the key's own hospital, or two.
- The operator's first `kestrel status` in a later era repeats each of its notes. That covers a recovery which was given none.

A note is an admin request whose `seen` is 2^63. So it needs no new signed kind, no block can hold it, and a request that the log refused cannot pass for one.

**What was not chosen.**

- To wait until every acceptor has the revocation. A stolen key could then not be revoked while a node is down.
- To wait for the archive. A log need not have one, and a recovery may be from a stale copy.
- To refuse a recovery until every operator's folder is given. Those machines may be lost with the rest, and the log is down meanwhile.

**Cost.** A recovery has one kind of revocation. So an operator's key that only its own hospital had revoked after the base is deposed too.

## What is left

A recovery cannot know of a revocation of which it is given no trace. The key is then served until that operator runs `kestrel status`.

**Tests.** `TestARevocationThatTheSurvivorMissedOutlivesARecovery`, `TestARecoveryTakesRevocationsFromOperatorsKeptFolders`, `TestARevocationInABlockThatIsGivenUpIsKept`,
`TestOnlySoundNotesOfOperatorsInGoodStandingRevokeAKey`, `TestLimitARevocationThatARecoveryIsNotShownWaitsForItsOperator`.
