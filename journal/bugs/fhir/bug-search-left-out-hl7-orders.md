# A search that left out HL7 orders passed for the whole chart

**Found by** a review of the manual, and shown on real processes (K34).

**How it showed.** It gave 200 and no match, with a warning that stock clients ignore.

**Cause.** HL7 messages are not translated, and only a missing start failed a search.

**Fix.** Such a search gets 409 unless it has `partial=true`.

**Cost.** A client of a log with both formats must add that, and show the warning.

**Test.** `TestASearchWithoutHL7OrdersDoesNotPassForTheChart`.
