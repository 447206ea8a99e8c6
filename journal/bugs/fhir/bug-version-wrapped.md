# One entry with the highest version number hid every later update

**Found by** an independent check of the FHIR bridge (B06).

**How it showed.** A cancellation got 200 and version 0, and the order stayed active.

**Cause.** The next number wrapped, and was then dropped as stale.

**Fix.** A number may exceed its position by at most 2^62. The next version has a later position, so it is valid too.

**Not chosen.** A fixed bound moves the same fault to that bound. A bound of the position plus one would hide acknowledged updates that follow a stored jump.

**Cost.** None.

**Test.** `TestNoVersionNumberHidesLaterUpdates`.
