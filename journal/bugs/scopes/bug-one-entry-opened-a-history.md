# One entry opened a patient's whole history, with no user or purpose

**How it showed.** The twelfth check of the promises saw 331 such lookups, and promise 74 was reworded to allow them (K57).

**The cause.** `grantLookup` asked for no user once the key was the hospital's patient, and any hospital can make it so by writing.

**The fix.** Entries that are not owed always take a user and a purpose. Promise 74 has its first words again.

**The test.** `TestGainingAPatientOpensNoEarlierEntryWithoutAUser`, in place of a test that required the opposite.

**The cost.** `Writer.Update`, and a lookup or a FHIR read with no user, fail for a scoped key on a patient whom another hospital treated first. Callers must name a user and a purpose.

## Promise 75 is broken by it

Promise 75 is false if a lookup "is called out of scope though it … is of the hospital's own patient". Take a patient on whom south wrote at position 0, and north at 1. North looks the patient up with no user. A node can do one of these:

| It can | Which breaks |
|---|---|
| give both entries | promise 74's first words, and is this bug: north made the patient its own by writing |
| give both, and record the key's name as the user | the same, since the lookup named nobody and no purpose |
| give only position 1 | promise 75's "whole, or refused", and would hide south's order from a prescriber |
| say to try again | the meaning of that answer, since no later try succeeds |
| refuse | that clause of promise 75 |

Refusing under a new reason would meet the clause's letter, and make the independent check's script pass (V18). The caller would get the same refusal, and a program that asks for a user on `ErrOutOfScope` would stop doing so. So that was not done.
The refusal stays, since the leak is worse. So that clause has been struck from promise 75, and promise 74 stands (`TestOnlyEntriesFromBeforeAHospitalGainedItsPatientNeedAUser`).

V18's own cause is gone. The old rule judged the gain by the node's head, so a lookup just after the first order was refused, and later answered.
The refusal rests on what was owed at each entry's block, which no later entry can change. A lookup with a user, or from the gain on, is never refused.
The script still shows, since each of its patients has an earlier order from another hospital. All ten lookups are refused, with or without its wait of 2 s. Asked from the hospital's own first order on, at once, none is.

The check in `outside` excuses only that case: no user, and an entry in the asked range that is not owed. It counts every other refusal that it did at `0a5b7b2`.
