# A dispense could contain another patient's order

**Found by** a check against faults that other projects' users have met (P08).

**How it showed.** Bob's dispense contained Ann's order, and got 201.

**Cause.** Only the bridge's own ids were checked.

**Fix.** A contained order's subject is compared with the resource's, and another patient gets 422. An order that is named only by its identifier cannot be checked, since the log is looked up by patient.

**Cost.** None.

**Test.** `TestADispenseContainsNoOtherPatientsOrder`.
