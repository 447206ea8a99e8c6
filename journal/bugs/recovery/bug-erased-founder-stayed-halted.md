# After a recovery, a liar could halt an erased founder for good

**How it showed.** By reading, and then in the test below. A founder with an empty disk was fed some old blocks, and then the old fork. It halted, and stayed so until an operator recovered it.

**Cause.** Only a latecomer goes on by itself, and a node that is in the membership of its last block did not count as one. A founder is in every old membership.

**Fix.** A node whose present seat is not in its last block's charter is a latecomer too. As before, it goes on only once a recovered node has shown that its head is on the kept branch.

**Test.** `TestAnErasedFounderOutlivesARecoveredFork`.

**A second bug.** An independent check found that a liar could have any latecomer on the *abandoned* branch go on, by showing it a commit of its own head beside one
of the new era. The fix had made that so for spares and restarted acceptors too. Now hashes must lead from the new era down to the head
(`TestALiarCannotHaveANodeOnTheAbandonedBranchGoOn`).

**Cost.** The fork detectors' message has a new field, for the descent. A node that lacks one of its headers cannot release a latecomer, though another can.
