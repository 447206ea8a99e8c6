# An order got `AA` on one node's word

**Found by** an independent check of the HL7 bridge (K38).

**How it showed.** A node gave a new order's digest for an old position, and that entry could not be read. The order got `AA`, and was never stored.

**Cause.** The bridge waited a second for a resend's first copy, and then believed the digest. For ten more seconds it read none at all. That kept resends flowing while the archive is away.

**Fix.** Both timers are gone. A resend gets `AA` only once its first copy has been read with its proof, and otherwise `AR`.

**Not chosen.** A proof with each digest would be the whole entry. An outline shows only that the position has an entry of the patient, which could be any older order.

**Cost.** A resend whose first copy has left every disk waits for the archive, and so does its sender's queue. New orders, and resends of recent ones, do not. One whose first copy is discarded needs a person.

**Test.** `TestAResendGetsARWhileItsFirstCopyIsOutOfReach`, on real processes; `TestNoResendIsAcknowledgedUntilItsFirstCopyIsRead`, `TestLimitAnOldResendWaitsForTheArchive`. Promises 35 and 183 now say that such a resend gets `AR`.
