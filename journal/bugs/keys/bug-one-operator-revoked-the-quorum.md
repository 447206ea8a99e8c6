# One operator could revoke the quorum away

**Found by** reading promise 40 against the threat model, which admitted it among its smaller harms.

**How it showed.** One acceptor of three is down. An operator hands the nodes a revocation of its own hospital's live acceptor, past the client's checks. The log stops, and for good if the dead node's disk is lost.

**Cause.** The log kept the revoked to a minority, but cannot know who is down. Only the client asked.

| Option | Result |
|---|---|
| Always take two hospitals | A hospital could not cut off its own stolen node in the night |
| The leader leaves the request out | The acceptors would depose it for that, and the request would hold up all that are queued behind it |
| The request carries witnesses, or is refused | A leader that is being revoked would send it with none |
| The node does not vote for the block that revokes it | Each later leader must adopt that block, so the log stops all the same |
| **The request is obeyed as an ask, and a deed puts it in force** | A request can always be decided, and the witnesses prove the quorum |

**Fix.** From protocol 9 such a revocation is pending. The deed takes majorities of the acceptors and of the matchmakers, without that node or any revoked one.
A second hospital, or the node's release, needs no deed. A pending node counts as lost in the checks on later requests, and as outgoing in elections, so as leader it cannot hold its revocation up.
The ask is kept among the others, so the state has no new field, and it ends if its operator is deposed.

**Cost.** One more block and two round trips before the revocation holds. A stolen node's key stays in use while it is needed for a quorum, unless a second hospital revokes it.

**What is left.** A node can die just after it has signed, as it can just after any revocation. A corrupt leader can use witnesses that are 4,096 blocks old, which takes a second key.

**Tests.** `TestOneOperatorCannotRevokeTheQuorumAway`, `TestALeaderCannotKeepItsOwnRevocationPending`, `TestOneHospitalRevokesASeatedNodeOnlyOnceTheRestShowAQuorum`, `TestWhatElseEndsAPendingRevocation`.
The attack `brick` now takes this fix out too when it shows its harm, since either fix stops it.
