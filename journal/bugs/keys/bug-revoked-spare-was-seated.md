# A spare was revoked as it was seated, and the log stopped

**Found by** an independent check of revocations (H01).

**How it showed.** One of three acceptors had lost its disk. One operator revoked a spare while another seated it, and no quorum was left.

**Cause.** The client passes any spare, and nodes did not ask whether it still was one.

**Fix.** A revocation is spent if its target's roles changed after the block that it names, unless the target is leaving.

**Cost.** An operator that keeps changing a node's roles can put its revocation off, until that operator is deposed.

**Test.** `TestASparesRevocationIsOvertakenWhenItIsSeated`.
