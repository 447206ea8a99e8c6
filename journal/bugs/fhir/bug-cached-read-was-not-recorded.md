# A read from the cache was not recorded as out of scope

**Found by** an independent check of the FHIR bridge (B20).

**How it showed.** Once cached entries had left the index, a new user was given them, and the record showed a routine lookup.

**Cause.** The bridge looked the first entry up again to cause a record, and did not check that a node gave it.

**Fix.** With a scoped key no finished read is cached, so a node judges and records all that a reader is given.

**Cost.** Each such read fetches the patient's whole history. It was not timed again: the manual has 2 to 3.5 s for 5,000 entries.

**Test.** `TestAScopedBridgeGivesAReaderOnlyWhatANodeGaveForThatReader`.
