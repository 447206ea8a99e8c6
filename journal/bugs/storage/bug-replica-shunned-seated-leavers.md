# A replica stopped serving while every acceptor was being replaced

**How it showed.** The independent promise check replaced all five acceptors at once, on starved cores. An HL7 message waited 60 s and a JSON append 48 s, which broke promises 55 and 58.
With the newcomers paused, a replica answered no append and no fresh read, though every acceptor was up. An independent tester of the core found the same.

**Cause.** A member is a leaver from the moment that the request is committed, and votes until a new round opens. A replica took the log only from the newcomers, and passed its calls on only to them.

**Fix.** A leaver that still has its seat is among a replica's parents, and stands in its newcomer's place for the calls that are passed on.
The first attempt mended only the parents. The replica then followed, and still answered nothing.

**Test.** `TestAReplicaFollowsLeaversThatAreStillSeated` and `TestAReplicaServesWhileEveryAcceptorWaitsForADeadNewcomer`. Each fails without its half of the fix. The tester's script passes too.

**Cost.** A replica connects to a newcomer's client port when the new round opens, and not before. That was not measured.
