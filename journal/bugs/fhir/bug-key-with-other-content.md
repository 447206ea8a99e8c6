# An `Idempotency-Key` with other content got 2xx

**Found by** a check against faults that other projects' users have met (P10).

**How it showed.** With another dose and `If-None-Exist` it got 200. With another patient it got 201.

**Cause.** A match answered before the key was looked at, and a key is sought only in one patient's chart.

**Fix.** The key is checked first, against all of the patient's versions. Before a write is appended, a note claims its key for its patient. The hospital's first claim counts, and another patient's write gets 409.
No copy is appended before it has seen that its claim is the first, so none lands after that 409.

**A check of the fix** had a write get 503 for good, once the log had discarded its own claim (G52). Such a write now claims again, and each 409 has a note of its own. So a key is free again once its claim is discarded (`TestAWriteLandsThoughItsOwnClaimIsDiscarded`).

**Undone.** A bridge first remembered its last 500,000 keys, which bound no other bridge. It answered 409 with a note, and a check had a copy that was already on its way land after that (BA03). It then answered 503.

**Not chosen.** An index of keys at the hospital's node needs a new stored format and call, and would not settle a race between two bridges.

**Cost.** A write with a key takes two entries, two commits and two more lookups. Plain readers are given the notes. Each has a key of its own, so it takes a row of the index and, on a log with scoped members, a visit of 40 bytes. The rate was not measured.

**Test.** `TestAKeyServesOneOfAPatientsRequests`, `TestAKeyServesOnePatientAtAllOfAHospitalsBridges`, `TestOfTwoPatientsThatRaceForAKeyOneGetsIt`, `TestAKeyIsKeptForAWriteThatIsStillOnItsWay`, `TestARefusalOutlastsTheOtherPatientsClaim`.

## What is left

Once the claim was discarded, the key served another patient. That was seen on real processes, and [is now fixed](bug-key-was-free-after-a-discard.md).

Of a discarded claim the index keeps only its key and position. That key cannot name the patient, or no other patient's write would find it.
So one note cannot tell another patient's write from the resend of a write that claimed and was never appended (G52).

**Tried.** A second note before the claim, under a key that names the patient too. After a discard, only a patient with such a note could claim again.
On real processes the other patient then got 409, and G52's resends landed. But a write that lost a race for the key, and was never answered, has that note too, and in a test it landed after the discard.
Writing the note after the claim brings G52 back, for a crash between the two. So no order of two entries closes it.
It was not kept: every write with a key would take three entries, on every log, and the bug would stay open. A whole cure needs the index to keep a hash of the claim, which is a new stored format.
