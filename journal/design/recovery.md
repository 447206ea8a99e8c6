# The recovery statement

All of this was reasoned about, and then pinned by tests of the charter rules. Nothing was measured.

**Floors cannot be waived.** The first design let a recovery replace the floors outright. But a recovery is a signed
statement that anyone can attach to a second charter. A matchmaker could then raise its floor past the rounds of the first
use, which is no offence, and the second charter would undo their commits with no one to blame. So the recovery only
moves the round that a charter must account for, from its base's up to the start of the new generation. Floors above that
are refused, and bookings listed from there are owed (`recovery-floor-in-new-era`, `TestRecoveryExplainsNoLaterFork`).

**Which generation.** "One more than the highest seen" fails if the abandoned branch is still running out of sight and
replaces its matchmakers again: its rounds would outrank the recovery's. A new field in every round would change every
header for an event that should never happen. Instead a recovery takes the next multiple of a billion. A branch gains one
generation for each quorum of stops, so it never gets there, and the auditor can tell from a round alone which side of a
recovery it is on.

**Where proofs are checked.** At first a recovery was valid only with a proof of some offence. That guarded against mistakes, not against the
key's holder, who could stage an offence, and it left no way back from lost disks. The proof is now optional: see [last-resort.md](last-resort.md).

## In detail, at protocol version 9

### What a recovery changes for blame

After a fork, or the loss of a quorum's disks, the recovery key may sign a *recovery*: the block to go on from, new matchmakers, the root key
from then on, and the changes to the membership (C2). It starts a new *era*, whose generations are above any that a branch could reach by itself.

- **It is safe from then on.** Only the rounds before the era are written off. Within it, floors and lists count as ever,
  so the argument above holds with the recovery in the place of genesis. Using the recovery again, to undo what its first
  use committed, takes one of the same offences.
- **It can be disowned.** A node cannot tell an era that a drill began from a true one, and halts. A later era may go on from the blocks that such an era gave up, and then nothing of those is lost.
- **Leaving a branch convicts no one.** Nodes take new seats, and an offence needs two statements of one seat.
- **It hides nothing.** It is in the lineage of every later receipt, or in its anchor. An old receipt still verifies, and `verify --era` says if it was
  overridden. Given evidence from the abandoned branch, the auditor still reports the fork, marks it as recovered, and names whoever lied in it.

**A new era is outside the promises.** The recovery key's holder can discard committed entries. That cannot be done unseen by anyone who kept
a receipt, but it is not prevented, and no node is to blame for it. The command's check that the old log is over is only as good as its reach.
Old nodes that still have a quorum, and clients that talk only to them, go on until one of them meets the new era.

**Its seats are drawn before it is signed**, each by its node, and not by the process that takes it. A node speaks for such a seat only in recalled statements, so
taking it twice can convict no one of a lie. `kestrel node recover` gives a seat only for the ticket that the node left beside its key, and destroys that. So a node that loses
everything gets no seat a second time. One that is restored from a backup made between the two steps is a *rolled back* disk like any other, for which the margin allows.
