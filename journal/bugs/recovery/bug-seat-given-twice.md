# A node that had lost its disk and its mark was given its recovery's seat twice

**How it showed.** A node's machine was rebuilt from a backup of its key, and `kestrel node recover` was run again with the old file. It took the same seat, with no memory of what that had signed.
If enough nodes did so, the era could be begun twice.

**Cause.** The registrar drew the seats, and a node took its own unless a mark said that it had. With the mark gone, the plan, the key and the empty disk are the same both times.
So no change to `node recover` alone could mend it.

**Fix.** Each node draws its own seat before the era is signed, with `kestrel node draw-seat`, which leaves a ticket beside its key. `node recover` gives the seat only for that ticket, and destroys it.
To lose files now costs the seat, and never gives it again.

**Tests.** `TestANodeThatHasLostItsDiskAndItsMarksGetsNoSeatAgain`, `TestOnlyADrawnSeatIsRead`.

**Cost.** One more command on each named node, whose output goes to the registrar: `--nodes` takes `NAME=SEAT`. A node that loses its ticket, or whose seat is mistyped, has no vote
in the first election. If too few have one, the era must be signed again. No format changes.

**An independent check** signed a second era with the first one's command line. Nothing objected, though nodes that had applied the first had no tickets left. The registrar now refuses a seat
of an era that is in force (`TestASecondRecoveryRefusesTheSeatsOfTheFirst`). So a signing that fails after it has recorded its era is repeated with `--unused`, or with new seats.
It also found that the ticket hid the marks from the older tests, which passed with their checks taken out. `TestATicketThatACrashLeftGivesNoSeatAgain` does not.
Another check saw both tests fail without what they guard, and by reading found no way round.

**What no fix can cover.** A backup of the key's folder that is made between the two commands has the ticket. A node that is restored from it is in the very state in which it
had to take the seat. That is an old disk, as in [a restored node](../blame/bug-restored-node-named.md), and the margin allows for it.
