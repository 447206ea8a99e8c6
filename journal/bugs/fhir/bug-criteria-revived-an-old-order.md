# An update by identifier made a cancelled order active again

**Found by** an independent check of the FHIR bridge (B08).

**How it showed.** Once the order had left the index, the PUT got 201 and made a second resource.

**Cause.** No match in a chart that lacks its start was taken for no resource. `If-None-Exist` did the same.

**Fix.** Both get 503, unless the criteria have `partial=true`. A plain POST goes on as before.

**Cost.** On a log that is longer than its index, a sender that places new orders by criteria must add `partial=true`, or leave the criteria out.

**Test.** `TestCriteriaDoNotReviveAnOrderThatIsOutOfReach`.
