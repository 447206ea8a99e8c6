# A removal that could not end could not be cancelled

**Found by** an independent check of replacements and revocations (M13).

**How it showed.** With too few of the rest up, `cancel` said that the member was not being replaced, and `add` said to wait for its release. The client refuses such a removal, but members can fail just after it.

**Cause.** `cancel` needed a successor to take the roles from.

**Fix.** From protocol 8 a removed member remembers its roles, and `cancel` gives them back.

**Cost.** The smaller group may have been booked. So until the next round is certified, only a minority of that group can be revoked.

**Tests.** `TestCancelUndoesItsOwnChangeAndNoOther`, `TestRevocationsCountAgainstTheGroupOfACancelledRemoval`.
