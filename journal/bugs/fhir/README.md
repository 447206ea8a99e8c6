# Bugs: fhir

The FHIR bridge. These causes recur:

- **Requests were judged by likeness**, so a second act passed for a resend.
- **Part of a chart was taken for the whole.**
- **A final refusal rested on an absence**, which a later entry could lift.

## Pages

- [A cancellation by mistyped criteria made a second resource](bug-mistyped-update-made-a-second-order.md)
- [A cancelled order read as active once its cancellation had left the index](bug-old-payload-read-as-current.md)
- [A client that closed its sending side always got 503](bug-half-closed-request.md)
- [A conditional create gave out another hospital's order with no user](bug-match-given-with-no-user.md)
- [A dispense could contain another patient's order](bug-dispense-contained-anothers-order.md)
- [A dispense that contained its own patient's order got 422](bug-two-servers-ids-were-compared.md)
- [A dispense could contain another patient's order](bug-contained-order-was-not-compared.md)
- [A dispense with an order's id hid the order's cancellation](bug-dispense-hid-an-orders-updates.md)
- [A late resend made an active order beside its own cancellation](bug-late-resend-revived-an-order.md)
- [A lost version that is appended again undid a cancellation](bug-lost-version-undoes-a-cancellation.md)
- [A page from another bridge skipped orders](bug-pages-skipped-orders.md)
- [A read from the cache was not recorded as out of scope](bug-cached-read-was-not-recorded.md)
- [A refused write landed once its rival had left the index](bug-refusal-outlived-its-rival.md)
- [A resent update landed again, and undid a later change of dose](bug-resent-update-landed-twice.md)
- [A scoped bridge could never read a long history](bug-scoped-read-never-ended.md)
- [A search that left out HL7 orders passed for the whole chart](bug-search-left-out-hl7-orders.md)
- [A second fill of a prescription got 200 and was not stored](bug-second-fill-was-lost.md)
- [A second fill under one prescription's number got 200 and was not stored](bug-second-fill-under-one-number.md)
- [A second, identical dispense with no identifier got 200 and was not stored](bug-identical-dispense-was-lost.md)
- [A write was answered with a replaced version, on one node's word](bug-write-was-answered-with-a-replaced-version.md)
- [An ETag from before a restore matched another HL7 message](bug-etag-outlived-a-restore.md)
- [An `Idempotency-Key` with other content got 2xx](bug-key-with-other-content.md)
- [An `Idempotency-Key` served a second patient once its claim was discarded](bug-key-was-free-after-a-discard.md)
- [An order that had left the index could not be cancelled](bug-old-order-could-not-be-cancelled.md)
- [An order that was placed again was hidden at another bridge](bug-order-placed-again-was-hidden.md)
- [An update by identifier made a cancelled order active again](bug-criteria-revived-an-old-order.md)
- [An update landed after it had got 412](bug-write-landed-after-412.md)
- [An update landed after its 404](bug-update-landed-after-404.md)
- [An upgrade hid a cancellation that followed a jump in version numbers](bug-upgrade-hid-a-cancellation.md)
- [Any local caller could cancel any hospital's order](bug-any-caller-cancels-any-order.md)
- [Identical racing writes of one hospital all got 2xx](bug-identical-racers-both-won.md)
- [`If-None-Exist` in Latin-1 missed its order, and made a second](bug-criteria-in-latin1.md)
- [One entry with the highest version number hid every later update](bug-version-wrapped.md)
- [Stored writes got 400 when they were resent or cancelled](bug-stored-writes-were-refused.md)
- [Three standard forms of search were refused](bug-standard-searches-were-refused.md)
- [Two pharmacists who raced on one ETag were both told that they had won](bug-both-racers-won.md)
- [Values that R4 forbids were stored](bug-invalid-values-were-stored.md)
