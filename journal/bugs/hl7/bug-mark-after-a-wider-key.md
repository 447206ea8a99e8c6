# A delivered mark covered messages that a scoped key had passed over

**Found by** an independent check of the HL7 bridge (B03).

**How it showed.** The key was renewed for the whole log. An order on the next mark landed beside one that its listener had never been shown.

**Cause.** The mark's kind came from the present key, and the cursor did not record the earlier one.

**Fix.** The cursor has the field `key`. A wider key moves `from` to the cursor's place. A cursor with no such field is taken to have had the key that first opens it.

**Not chosen.** Moving `from` in every earlier cursor would fail the marks of all their patients.

**Cost.** None.

**Test.** `TestADeliveredMarkCoversNothingThatAScopedKeyPassedOver`.
