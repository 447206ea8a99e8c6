# `revoke --force` and `member remove` counted members that could not reach each other

**Found by** an independent check of revocations (H02, H06).

**How it showed.** With the link between two of three acceptors cut, the third was revoked with `--force`, and the log stopped. A removal was taken on the word of a node that was cut off, and could not end.

**Cause.** The client counted every member that answered it.

**Fix.** Each acceptor's status names the seated members that have left its pings unanswered for a second. The client counts only those that one remaining acceptor reaches. Counting only fresh statuses was rejected: two followers can both reach the leader that is to go, and not each other.

**Cost.** One field in the status.

**What is left.** Two nodes of `0a5b7b2` say nothing of the link between them.

**Tests.** `TestOnlyMembersThatOneAcceptorReachesAreAQuorum`.
