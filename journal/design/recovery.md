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
