# After a restore, a resend was called bad input, and landed later

**Found by** an independent check of the clients (C12).

**How it showed.** A restore went back to before a writer's id was made. Its resend exited 2, and named no era. The same command landed once the log was longer.

**Cause.** An id that is dated beyond the log's end got `REASON_INVALID`. The log grows, so that refusal is not final.

**Fix.** It gets `REASON_EXPIRED`, whose meaning fits: an entry that was sent before may be in the log, and the writer needs a new id. The message names the era, and where it began. Released clients know that reason.

**Cost.** A mistyped date is `ErrExpired`, and exits 1, where it was `ErrInvalid`.

**Test.** `TestAnEntryThatCanStillLandIsNotRefusedForGood`. `TestBadEntriesAreRefusedAlone` requires the new error for that entry.
