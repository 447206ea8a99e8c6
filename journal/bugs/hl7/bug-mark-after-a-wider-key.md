# A delivered mark covered messages that a scoped key had passed over

**Found by** an independent check of the HL7 bridge (B03).

**How it showed.** The key was renewed for the whole log. An order on the next mark landed beside one that its listener had never been shown.

**Cause.** The mark's kind came from the present key, and the cursor did not record the earlier one.

**Fix.** The cursor has the field `key`. A wider key moves `from` to the cursor's place. So does a key for the whole log at a cursor with no such field, unless its filter allows no marks.

**Failed.** Such a cursor was first taken to have had the key that opens it. An independent check of the fix (F09) widened the key in the same stop as the upgrade, and got the false mark.
Nothing that 0a5b7b2 wrote beside a cursor tells the two keys apart.

**Cost.** After the upgrade, marks fail for patients with earlier entries, and the sender must look them up. An operator who knows that the key was never scoped avoids that by adding the field.

**Test.** `TestADeliveredMarkCoversNothingThatAScopedKeyPassedOver`, `TestADeliveredMarkCoversNothingThatAnUnknownKeyPassed`.
