# Acceptors that retain little released the one that kept everything

**Who found it.** An independent check of the fixes to storage (E01).

**How it showed.** Two acceptors retained 4 MiB, and the third everything. An old object rotted behind the scrub, and the third was replaced by a node with no limit.
It was released before the newcomer had copied, and acknowledged entries were lost.

**Cause.** Each witness of a release goes by its own retention, so the two small ones were a majority. Nobody reads back what a release drops.

**Fix.** The leader seeks no release while the leaver may have older entries than every acceptor, and one with no limit is still copying. A waiver lifts that.
The leader decides, since the other acceptors do not hear from each other.

**Cost.** Such a release waits until the newcomer has copied as far back as the leaver, so promise 69's 10 s is missed. If the newcomer dies meanwhile, it must be started or replaced, or the leaver waived.

**What is left.** By reading, the loss can still happen if the newcomer has a limit, at protocol version 6, or under a new leader that has yet to hear from the newcomer.
Waiting for newcomers with a limit was rejected: among equal retentions a leaver often has slightly older entries than the rest, so routine swaps would wait for a whole restock.
The whole cure is for a leaver to read back what only it holds.

**Test.** `TestALeaverWithTheOldestEntriesIsKeptUntilAnAcceptorThatMustHaveThemDoes`.
