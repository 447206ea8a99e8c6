# An `Idempotency-Key` with other content got 2xx

**Found by** a check against faults that other projects' users have met (P10).

**How it showed.** With another dose and `If-None-Exist` it got 200. With another patient it got 201.

**Cause.** A match answered before the key was looked at, and a key is sought only in one patient's chart.

**Fix.** The key is checked first, against all of the patient's versions. The case of another patient is open: the log has no index of keys, and a second entry for each write would not be atomic with it.

**Not chosen.** Remembering keys in the bridge would give a 409 that another bridge does not honour.

**Cost.** A hash for each version of the patient, in a write with a key.

**Test.** `TestAKeyServesOneOfAPatientsRequests`, `TestKnownBugAnIdempotencyKeyServesAnotherPatientToo`.
