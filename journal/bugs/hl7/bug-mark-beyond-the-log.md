# A write on a mark beyond the log landed after its refusal

**Found by** an independent check of the bridges (K31).

**How it showed.** A copy lay in a paused bridge while its resend got `AE`, or 412 in FHIR. It landed once the log had passed the mark.

**Cause.** The refusal rested on no entry.

**Fix.** The bridge first appends [a note](../../design/bridge-notes.md), and refuses only if that is before the mark. A copy is appended only once the log has reached the mark, so it sees the note. A later note counts for nothing, and the write is judged again.

**Cost.** A lookup for each write with a mark. Bridges of 0a5b7b2 heed no notes.

**Test.** `TestAMessageOnAMarkBeyondTheLogStaysOutAfterItsAE`, `TestAMarkThatTheLogReachesBeforeItsRefusalIsNotRefused`, `TestAWriteOnATagBeyondTheLogStaysOutAfterIts412`.
