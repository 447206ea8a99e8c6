# Stored writes got 400 when they were resent or cancelled

**Found by** an independent check of the bridges' fixes (F03).

**How it showed.** 0a5b7b2 stored a dose with a comparator, a code with two blanks, and a create with `If-None-Exist` on another identifier. After the upgrade each resend got 400, and so did a cancellation.

**Cause.** The stricter rules were applied before the search for a first copy, and to values that an update left alone.

**Fix.** Those rules, and the one on a contained order's patient, are applied once the chart shows no first copy. An update passes if each top-level element at fault is as in the current version.

**Cost.** Such a refusal needs a lookup, and so a quorum. Each write's resource is walked twice, which was not timed.

**Test.** `TestAStoredWriteThatBreaksARuleCanBeResentAndCancelled`.
