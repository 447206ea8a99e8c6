# A dispense with an order's id hid the order's cancellation

**Found by** an independent check of the FHIR bridge (B15).

**How it showed.** The cancellation got 200, and the order stayed active.

**Cause.** `dropStale` counted versions by id, and all else by type and id.

**Fix.** It counts by both.

**Cost.** None.

**Test.** `TestADispenseWithAnOrdersIDHidesNoUpdate`.
