# A second fill of a prescription got 200 and was not stored

**Found by** an independent check of the FHIR bridge (B01).

**How it showed.** Two fills had the prescription's number as their identifier, and each its own `id` and `Idempotency-Key`. The log got one.

**Cause.** `judgeNew` took equal content and identifiers for a resend, before it looked at the id or the key.

**Fix.** A create is a resend only if the stored request's hash and sender's id both match. Fills with their own ids are two resources, and any other lookalike gets 409. The stored hash is unchanged, so a resource whose hash is taken gets an id with the chart's mark in it.

**Cost.** A sender that makes up a new `id` for each resend makes a resource each time, or gets 409 if it keeps its key.

**Test.** `TestASecondRequestWithTheSameContentIsNoResend`, `TestOrdersWithIdsOfTheirOwnMayShareAnIdentifier` (which had pinned the bug), `TestTwoBridgesWhoseChartsBeginApartAgreeWithAModel`.
