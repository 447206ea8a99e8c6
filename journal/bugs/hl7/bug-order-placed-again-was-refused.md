# An order whose number was placed again got `AE`, even with a fresh mark

**Found by** an earlier check of the bridge's rules, and shown on real processes (K43).

**How it showed.** ORMs placed, cancelled and placed one number. The pharmacy's first RDE for it was refused.

**Cause.** It could have been the old order's RDE, from a paused bridge.

**Fix.** A mark from after the new placing shows that every copy of the RDE was written since, so it is taken. With no mark the `AE` stays, and says so.

**Cost.** None.

**Test.** `TestAMarkShowsThatAnOrderIsOfItsNumbersSecondPlacing`.
