# After a second recovery, an orphan was listed twice, among those of the first

**How it showed.** An independent tester had a hospital send two orphans again, and a second recovery give one of them up again. The new list had that one twice.
It also had the other, which was in the log under a new writer, with nothing to show that it was old. To send the list again doubled orders. That broke promises 42 and 59.

**Cause.** Only uncertified copies of an entry were merged, and a line did not say which era it was of.

**Fix.** An entry that is not in the log is listed once. Each line has its `era`, and `earlier` if a recovery before the latest gave it up. The command says when there are such lines.
An entry that was sent again as it was, and given up again, is not marked.

**Test.** `TestASecondRecoveryListsAnOrphanOnceAndMarksThoseOfTheFirst`. The tester's script now lists the one order once, and marks the other.

**Cost.** Two more fields in the lists. Only the hospital can know that it sent an entry again under another writer, so earlier orphans are still listed.

## A recovery that went back behind the earlier one

An independent check began era 2 from the backup that era 1 had begun from. No line was then marked, since the mark went by the era of the latest base.
Now an entry is marked too if any earlier recovery that the sources show gave it up. Any source of that recovery's era shows it.
The test is `TestOrphansOfAnEraThatARecoveryWentBackBehindAreMarked`. If the latest recovery goes back further, an entry below the earlier one's end is not marked, even if a fork had lost it.
