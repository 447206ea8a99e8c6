# A conditional create gave out another hospital's order with no user

**Found by** an independent check of the FHIR bridge (B13).

**How it showed.** With a scoped key, a search got 403, and a POST with `If-None-Exist` got the whole order.

**Cause.** A write's lookups have the user `FHIR bridge`, and the match was read under that name.

**Fix.** With a scoped key, another hospital's match is read with the caller's own user, or none. If the node refuses, the answer is 403.

**Cost.** None.

**Test.** `TestAScopedBridgeGivesAnothersMatchOnlyToAUser`.
