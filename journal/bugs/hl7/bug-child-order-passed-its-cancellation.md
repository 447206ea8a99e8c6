# A child order got `AA` after its own cancellation

**Found by** an independent check of the HL7 bridge (B10).

**How it showed.** The parent had the child's placer number. The cancellation came first, and a listener got it before the order.

**Cause.** The parent counted as the child's placing, and so spent the cancellation.

**Fix.** For a child (`CH`, or one with a parent in ORC-8), a cancellation is spent only on a placing that has each number that it has. Stored digests are unchanged.

**Cost.** None.

**Test.** `TestAParentDoesNotSpendItsChildsCancellation`.
