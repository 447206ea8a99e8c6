# A client that had met a fork gave the live branch's status

**How it showed.** `TestALiveBranchCannotOutrunAProofOfTheFork` failed now and then on a busy machine, with a status that had no fork and no problem. An independent check reported the failures, and the search for their cause found this.

**The cause.** A node's proof of a fork comes before a fresh status once a fresh head has shown the present era. But a client asks for the head each second, and may be shown the fork in that way.
From then on it takes no head. So the proof never came first, and the status was that of the branch that went on. A slow test met this, and so would any operator's client that stays open.

**The fix** is in `checkForks` in `client/health.go`. For such a client a proof in the latest era that it knows comes first, with no fresh head.

**The test.** `TestAClientThatHasMetTheForkDoesNotGiveTheLiveBranchsStatus` in `client` failed before, with that same status.

**The cost.** If such a client has not heard of a recovery, and a node is still halted, it says that the log has forked. Its appends and reads say so too.
