# A dispense could contain another patient's order

**Found by** reading [an earlier fix](bug-two-servers-ids-were-compared.md).

**How it showed.** Ann's dispense contained an order for `https://north.example/fhir/Patient/bob`, and got 201. Two servers' equal ids also passed for one patient.

**Cause.** The bridge refused an order that was shown to be another's. One that could not be compared was taken.

**Fix.** A contained order must be shown to be the same patient's: by a name that counts, by an identifier or an id of one server that both subjects have, or by the same reference.

**Not chosen.** No rule can take the sound dispense and refuse the wrong one, since they have the same form. A refusal is seen and mended by the sender, and a wrong order in a chart is not.

**Cost.** A sound dispense gets 422 if its order has only a `display`, or only another server's id. One that is in the log can still be resent and cancelled.

**Test.** `TestAContainedOrderMustShareANameWithItsResource`, `TestADispenseContainsNoOtherPatientsOrder`.
