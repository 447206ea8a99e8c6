# An order that was placed again was hidden at another bridge

**Found by** an independent check of the FHIR bridge (B16).

**How it showed.** It got 201 once the first course had left the index. A bridge that had cached the patient showed only the first.

**Cause.** It had the first's id and version 1, and so looked like a stale copy.

**Fix.** On a chart that lacks its start, a new id has the chart's mark in it. Resends are found by the request's hash.

**Cost.** A bridge of an earlier release does not know such a resource's resend unless it has an identifier, so a hospital's bridges are upgraded together.

**Test.** `TestAnOrderThatIsPlacedAgainShowsAtABridgeThatSawTheFirst`.
