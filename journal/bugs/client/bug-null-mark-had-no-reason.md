# A mark of null was refused with no reason

**Found by** an independent check of the API (R04).

**How it showed.** The answer was 400 with no `Failure`, where the guide says `REASON_INVALID`.

**Cause.** The codec refused it, and a codec's error carries no details.

**Fix.** The codec makes the mark empty, and the handler refuses that.

**Cost.** None.

**Test.** `TestAMissingMarkIsNotAPlainAppend` requires the reason.
