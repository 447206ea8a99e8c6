# Values that R4 forbids were stored

**Found by** a check against faults that other projects' users have met (P11).

**How it showed.** A dose with a comparator, the year 0000 and a code with two blanks each got 201.

**Cause.** The source of the definitions has Quantity for SimpleQuantity, and two patterns were too wide.

**Fix.** Each gets 400. Resources that are in the log are read by the earlier rules, or acknowledged orders would vanish.

**Cost.** None.

**Test.** `TestAValueThatR4ForbidsIsRefusedButStaysInSightOnceStored`.
