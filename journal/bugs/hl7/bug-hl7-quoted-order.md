# The HL7 bridge took an order that a note quoted for a message

**How it showed.** An independent tester sent a batch with no count in BTS-1. Its one order had a note that quoted a whole earlier order, with line feeds.
The order got `AA`, and was cut short at the note. The quoted order landed as a live one, with the rest of the first. That breaks promises 55 and 5.

**Cause.** A batch is split at each line that begins with `MSH`. [An earlier fix](bug-hl7-refused-a-live-order.md) doubted such a split only if the part after it was unfit.

**Fix.** With no count, every split at a lone line feed is doubted, also just after BHS. The part before it, and all from there on, get `AE`, which says what to do.
They are still looked up, so a resend gets `AA`. A quoted trailer or batch header already spoilt the envelope, and outside a batch a second MSH was already refused.

**Tests.** `TestAnOrderThatANoteQuotesIsNotTakenForAMessage` and `TestAResendBehindALineFeedIsNotToldThatItFailed`, which fail without the fix.

**Cost.** A sender that ends its segments with line feeds must now give the count.

**Limit.** A note that quotes an order after a carriage return that is not escaped, in a batch with no count, has the very bytes of a valid batch of two messages. It is taken as that (`TestKnownBugAnOrderQuotedAfterACarriageReturnLands`).
