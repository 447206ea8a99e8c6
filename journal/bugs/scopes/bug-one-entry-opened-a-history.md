# One entry opened a patient's whole history, with no user or purpose

**How it showed.** The twelfth check of the promises saw 331 such lookups, and promise 74 was reworded to allow them (K57).

**The cause.** `grantLookup` asked for no user once the key was the hospital's patient, and any hospital can make it so by writing.

**The fix.** Entries that are not owed always take a user and a purpose. Promise 74 has its first words again.
Promise 75 counted any refusal of a hospital's own patient as a breach, and the two cannot both hold. It now leaves out a lookup with no user that would give entries from outside the hospital's care. The check in `outside` follows both.

**The test.** `TestGainingAPatientOpensNoEarlierEntryWithoutAUser`, in place of a test that required the opposite.

**The cost.** `Writer.Update`, and a lookup or a FHIR read with no user, fail for a scoped key on a patient whom another hospital treated first. Callers must name a user and a purpose.

The same rule had another fault (V18): it judged the gain by the node's own head, so a lookup just after the first order was refused, and later answered.
The refusal now rests on what was owed at each entry's block, which no later entry can change. That check's script expects an answer with no user, so it fails by design, and so does its control.
