# `WithLineage` gave a receipt that could be saved and not verified

**Found by** a reading of the journal and the documents for what was still open (K52).

**How it showed.** A client had lost a charter, and reached no node. The copy lacked the charter, and encoded with no error.

**Cause.** The method has no error to return.

**Fix.** The copy carries the error, in `Incomplete`, and encoding it or its refusal as JSON returns that. A caller either verifies a copy or saves it, and both fail.

**Rejected.** To remove the method breaks every program that uses it. To return nil would have them save `null`.

**Cost.** None is known. `StandAlone` still gives what there is, beside its error.

**Test.** `TestAReceiptThatLacksChartersCannotBeSaved`.
