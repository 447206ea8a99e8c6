# A leaver that could not read its evidence said that it had none

**How it showed.** An independent tester of the core wrote off a gap in the archive, and replaced all three acceptors while their disks refused reads of the evidence. The leavers were released and erased.
They had the last headers that led through the gap, so 845 earlier blocks could never again be read from the log. That broke promises 14, 32 and 46.

**Cause.** A node answered "not found" to a request that failed for any reason. [A newcomer waits for a silent leaver](../archive/bug-gap-without-evidence.md), but takes that answer as final.

**Fix.** The store tells evidence that is unread from evidence that is absent. A node that only cannot read it gives no answer, and so is waited for.

**Test.** `TestALeaverThatCannotReadItsEvidenceIsWaitedFor`, which fails without the fix. In the tester's script the leavers are now held until their disks read again, and every block can be read after they are erased.

**Cost.** At such a gap, a leaver whose disk never reads again needs `kestrel member waive`. No message has changed.
