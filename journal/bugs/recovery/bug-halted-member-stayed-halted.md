# A halted member on the kept branch stayed halted

**Found by** a reading of the journal and the documents for what was still open (K111).

**How it showed.** A member that the operators missed served nothing after the recovery, though all its blocks were kept.

**Cause.** Only a node with no seat reconsidered its alarm. A restart gave a member a new seat and so lifted the rule, which therefore protected nothing.

**Fix.** Any node goes on once hashes lead down to its head from a commit of a later era, and it holds no abandoned block.

**Cost.** Recovered nodes go on answering the gossip of a member that stays halted.

**Test.** `TestAHaltedMemberOnTheKeptBranchFollowsTheRecovery`.
