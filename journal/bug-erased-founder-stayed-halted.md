# After a recovery, a liar could halt an erased founder for good

**How it showed.** By reading, and then in the test below. A founder with an empty disk was fed some old blocks, and then the old fork. It halted, and stayed so until an operator recovered it.

**Cause.** Only a latecomer goes on by itself, and a node that is in the membership of its last block did not count as one. A founder is in every old membership.

**Fix.** A node whose present seat is not in its last block's charter is a latecomer too. As before, it goes on only once a recovered node has shown that its head is on the kept branch.

**Test.** `TestAnErasedFounderOutlivesARecoveredFork`.

**Cost.** None.
