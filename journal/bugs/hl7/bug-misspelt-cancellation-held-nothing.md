# A replacement landed if its cancellation was refused for its PID-3

**Found by** an independent check of the connectors (D55).

**How it showed.** A batch's cancellation had a blank after the patient's number. The new order was resent alone, and both orders were open.

**Cause.** A hold went by the keys that the cancellation could have, and it could have none.

**Fix.** A cancellation with no key holds a later order if the two share an identifier in any spelling. If no assigner's numbers tell, it does so if that patient's history has the cancelled order.

**A check of the fix** had a namesake's order held for good (G51). A name no longer counts, nor does another assigner's number, and one assigner's two numbers rule a hold out.

**Not chosen.** Holding every later order of the batch. The corrected cancellation would lift only its own patient's hold, so all the rest would need new control ids.

**Cost.** A lookup for each later order of such a batch. Nothing is held if the cancellation has no number and its order is not in the window. [A wrong number](bug-wrong-patients-cancellation-held-nothing.md) came later. One that has none can hold another patient with the same order number, whose order then needs a new control id.

**Test.** `TestAReplacementWaitsForACancellationWhosePatientIsMisspelt`.

**A later check** (H52) put stray letters in the number, which was then taken for that of another patient. A number that contains hers no longer shows two patients, so the order that it cancels decides.
