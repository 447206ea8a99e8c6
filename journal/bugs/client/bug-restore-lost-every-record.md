# A consumer was not told of a restore that lost all its records

**Found by** an independent check of the consumers (C04), and one of the HL7 bridge (B02).

**How it showed.** The instance logged no restore, though its receiver had a lost order. An HL7 bridge waited for no person, and delivered one order under two control ids.

**Cause.** Eras were compared only if a record survived.

**Fix.** With no record, the era of [the start](bug-start-of-another-era.md) is compared with the log's.

**Cost.** A new HL7 consumer on a restored log needs `--era` or `--from-era`.

**Test.** `TestARestoreThatLosesEveryRecordIsTold`, and `test_it_goes_on_after_a_restore` in Python.
