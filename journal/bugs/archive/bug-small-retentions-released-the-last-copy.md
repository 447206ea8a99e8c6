# Acceptors that retain little released the one that kept everything

**Who found it.** An independent check of the fixes to storage (E01).

**How it showed.** Two acceptors retained 4 MiB, and the third everything. An old object rotted behind the scrub, and the third was replaced by a node with no limit.
It was released before the newcomer had copied, and acknowledged entries were lost.

**Cause.** Each witness of a release goes by its own retention, so the two small ones were a majority. Nobody reads back what a release drops.

**Fix.** The leader seeks no release while the leaver may have older entries than every acceptor, and one with no limit is still copying. A waiver lifts that.
The leader decides, since the other acceptors do not hear from each other.

**Cost.** Such a release waits until the newcomer has copied as far back as the leaver, so promise 69's 10 s is missed. If the newcomer dies meanwhile, it must be started or replaced, or the leaver waived.

**The rest.** That left the loss where the newcomer has a limit, at protocol version 6, and under a new leader that had yet to hear from the newcomer.
Waiting for newcomers with a limit was rejected: among equal retentions a leaver often has slightly older entries than the rest, so routine swaps would wait for a whole restock.

So a leaver that has lost its seat reads its blocks back, oldest first, and uploads what it finds damaged. The leader seeks no release until that reading has come to entries of which most acceptors have their share.
The leaver's progress travels in a heartbeat's count of lacking blocks, which means nothing for it: older nodes refuse a longer heartbeat.
A dead, revoked or waived leaver is not waited for, nor is one of an older release, which does not say how far back it goes. Such a release takes as long as that reading.

**Later.** A leaver that was silent at that moment, as in a restart, was taken for dead. [The leader now reads for a dead or revoked one](bug-dead-leaver-was-released-unread.md).

**Tests.** `TestALeaverWithTheOldestEntriesIsKeptUntilAnAcceptorThatMustHaveThemDoes`, `TestALeaverIsKeptUntilItHasReadBackWhatOnlyItHolds` and `TestNoLastCopyGoesWhateverTheStoreTheRoleAndTheSettings`.
