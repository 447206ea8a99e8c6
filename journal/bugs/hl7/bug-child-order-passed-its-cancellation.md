# A child order got `AA` after its own cancellation

**Found by** an independent check of the HL7 bridge (B10).

**How it showed.** The parent had the child's placer number. The cancellation came first, and a listener got it before the order.

**Cause.** The parent counted as the child's placing, and so spent the cancellation.

**Fix.** For a child (`CH`, or one with a parent in ORC-8), a cancellation is spent only on a placing that has each number that it has. Stored digests are unchanged.

That alone refused a child that was placed again, if only its cancellation had the filler's number, as an independent check of the fix found (F02).
So a placing also spends the cancellation if ORC-8 shows that it is not the parent.

**Cost.** Such a child still gets `AE` if its ORC-8 does not tell the two apart, since no digest says which placing was a child's. It needs a new number.

**Test.** `TestAParentDoesNotSpendItsChildsCancellation`, `TestAChildThatNamesItsParentMayBePlacedAgain`.
