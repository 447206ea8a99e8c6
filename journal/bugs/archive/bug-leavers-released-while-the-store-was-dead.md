# Leavers were released while the store was dead

**Who found it.** An independent check of storage (S01).

**How it showed.** MinIO had stopped answering, and the status had long said so. All three acceptors were replaced, and were released after 6 s. They were erased, and the old entries were lost.

**Cause.** A release waited only at a witness that had seen the archive fail. A spare does not look, and its first look took 10 s to fail. Until then it counted the archive as sound.

**Fix.** A witness [needs its share](bug-swaps-left-the-archive-as-the-only-copy.md) whatever it knows of the archive. And until it has found the marker it doubts every block that the archive owes (`Keeper.Doubted`), and witnesses only if it has them all.

**Cost.** A newcomer reads the marker and probes the store before it witnesses.

**Tests.** `TestANodeDoubtsTheArchiveUntilItHasLooked` and `TestQuickSwapsLeaveEveryRetainedEntryOnAnAcceptor`. With real MinIO the leavers were kept until the copy had ended, and all 1,500 entries were read.
