# A replacement landed if its cancellation was refused for its PID-3

**Found by** an independent check of the connectors (D55).

**How it showed.** A batch's cancellation had a blank after the patient's number. The new order was resent alone, and both orders were open.

**Cause.** A hold went by the keys that the cancellation could have, and it could have none.

**Fix.** A cancellation with no key holds a later order if the two share a number in any spelling, or a name, or if that patient's history has the cancelled order.

**Not chosen.** Holding every later order of the batch. The corrected cancellation would lift only its own patient's hold, so all the rest would need new control ids.

**Cost.** A lookup for each later order of such a batch. Nothing is held if the cancellation says nothing true of its patient, and its order is not in the window.

**Test.** `TestAReplacementWaitsForACancellationWhosePatientIsMisspelt`.
