# The HL7 bridge refused a whole batch for one line of a note

**How it showed.** [An independent tester](fixes-tried-quotes.md) sent a batch of two orders, with the right count. One had a note with a line feed, and then `FHS 140 bpm`.
The whole batch got one `AE`, though the guide allows it and the order is taken alone. So it was with `BTS guideline` and `MSH level`. Nothing wrong was stored.

**Cause.** A batch was split at every line that begins with one of five names, whatever followed the name.

**Fix.** After a lone line feed, a name of the envelope counts only if `|` or the end of the line follows it. `MSH` does not count if a blank follows it.

**Test.** `TestALineOfProseInANoteDoesNotSpoilItsBatch`, which fails without the fix. The tester wrote the fix, and nobody else has tried it.

**Cost.** None is known. A line that is only `BTS`, or that begins with `MSH-10`, is still refused.
