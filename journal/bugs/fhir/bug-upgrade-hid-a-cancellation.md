# An upgrade hid a cancellation that followed a jump in version numbers

**Found by** an independent check of the bridges' fixes (F04).

**How it showed.** Under 0a5b7b2 a writer appended version 2^63, and a cancellation then got 200. After the upgrade the order read as active.

**Cause.** The bound on a version's number also dropped the versions that a bridge had appended after a jump.

**Fix.** A version with a condition, as a bridge's has, counts whenever its stored number is the highest yet. It keeps that number up to its position plus 3 × 2^62, and is shown under that bound beyond it. So the next number [cannot wrap](bug-version-wrapped.md).

**Cost.** A version beyond that bound has another ETag than 0a5b7b2 gave it.

**Test.** `TestAStoredCancellationAfterAJumpInNumbersCounts`.
