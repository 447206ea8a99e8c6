# A refused request landed once its note was discarded

**Found by** an independent check of the connectors (D51).

**How it showed.** On a log that discards, a message landed after its `AE`, a FHIR write after its 412, and a held order without its cancellation.

**Cause.** The lookup of notes ignored where its answer began.

**Fix.** If it begins late, a lookup of a key with no notes shows whether the index does too. If not, a note is discarded, and the request gets `AR` or 503.

**Not chosen.** Refusing whenever the answer begins late. With an index that is shorter than the window, that would keep out every FHIR cancellation with a key. There a note still counts only while the index has it.

**Cost.** Such a request needs a new control id or `Idempotency-Key`.

**Test.** `TestADiscardedNoteLetsNoMessageIn`, `TestADiscardedNoteLetsNoWriteIn`, `TestAShortIndexKeepsNoConditionalCancellationOut`.
