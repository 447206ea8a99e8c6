# An `Idempotency-Key` with other content got 2xx

**Found by** a check against faults that other projects' users have met (P10).

**How it showed.** With another dose and `If-None-Exist` it got 200. With another patient it got 201.

**Cause.** A match answered before the key was looked at, and a key is sought only in one patient's chart.

**Fix.** The key is checked first, against all of the patient's versions. A bridge also remembers the patient of each of its last 500,000 keys. It answers another patient's write with 503, which names the cause.

**Left.** A second bridge, or one that has restarted, does not know the key. A note for every key would close that, but would double the entries and the commits of all FHIR writes, and give every plain reader an entry that is not FHIR for each order. An index of keys at the hospital's node needs a new stored format and call.

**Undone.** That was first a 409, with a note for other bridges. A check had a copy that was already on its way land after it (BA03).

**Cost.** A hash for each version of the patient, and up to 80 MB.

**Test.** `TestAKeyServesOneOfAPatientsRequests`, `TestAKeyServesOnePatient`, `TestKnownBugAnIdempotencyKeyServesAnotherPatientAtAnotherBridge`.
