# A consumer applied an old era's start to the new era

**Found by** an independent check of the consumers (C03), and one of the bridges (B12).

**How it showed.** A consumer began with `--from`, and a restore went back to before that. Started again, it skipped 40 of the new era's 60 orders. An HL7 bridge and a Kafka consumer each missed 20 of 25, and showed no lag.

**Cause.** The restore lost all of the consumer's records, so it was taken for new. `--from` had no era.

**Fix.** A start has an era, `--from-era`, which is 0 unless given. With no record, a start above what the restores kept of that era is refused, and the error names the start that misses nothing. It is not lowered in silence, since the number may have been meant for the new era.
An independent check (A06) found that the first fix refused a start of the present era, with a profile that had seen the old one: `TestAStartOfThePresentEraIsTakenByAProfileThatSawTheOldOne`.

**Cost.** A new consumer on a restored log needs `--from-era` with a `--from` above the restore.

**Test.** `TestAStartThatARestoreGaveUpIsRefused`, and `test_it_goes_on_after_a_restore` in Python.
