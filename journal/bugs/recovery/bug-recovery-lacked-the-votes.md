# A receipt from after a recovery lacked the votes that had been hidden

**Found** in earlier work, and carried on the list of known bugs. Who first saw it was not recorded.

**How it showed.** Acceptors hid their votes, and the log forked. It was recovered on the branch that they had voted for. An audit of a receipt of the new era and one of the other branch found the fork, and named no one.

**The cause.** The era's first charter had its base's proposal, and none of the votes for it. The two receipts held the false promises, and nothing that contradicted them.

**The fix.** A charter with a recovery now has the votes that certify its base, and both verifiers require them (rule C2). So the lineage of a later receipt holds a certified block of the kept branch, as a receipt from before the recovery does.
The votes prove themselves, so what the recovery key signs is as it was.

**The tests.** `TestAReceiptFromAfterARecoveryHasTheHiddenVotes` in `audit`, and the vectors `charter-recovery-without-votes` and `charter-recovery-with-forged-vote`.

**The cost.** A change of format, for charters with a recovery alone. So a data folder is now of version 7, and an older one is refused. Each is about 100 bytes longer for each vote. A receipt that begins at a later anchor lacks that charter, [as it does the others](../blame/bug-two-readers-across-an-anchor.md).
