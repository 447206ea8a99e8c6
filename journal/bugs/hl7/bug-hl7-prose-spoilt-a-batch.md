# The HL7 bridge refused a whole batch for one line of a note

**How it showed.** [An independent tester](../../checks/fixes-tried-quotes.md) sent a batch of two orders, with the right count. One had a note with a line feed, and then `FHS 140 bpm`.
The whole batch got one `AE`, though the guide allows it and the order is taken alone. So it was with `BTS guideline` and `MSH level`. Nothing wrong was stored.

**Cause.** A batch was split at every line that begins with one of five names, whatever followed the name.

**Fix.** After a lone line feed, a name of the envelope counts only if `|` or the end of the line follows it. `MSH` does not count if blanks and a word follow it.

**Test.** `TestALineOfProseInANoteDoesNotSpoilItsBatch`, which fails without the fix. The tester wrote the fix.

**Cost.** None is known. A line that is only `BTS`, or that begins with `MSH-10`, is still refused.

## The fix took a padded header for prose

[Another tester](../../checks/fixes-tried-follow-ups.md) sent two messages about one patient, with line feeds and no count. The second began with a blank between `MSH` and its delimiters.
Both were stored as one entry, under one `AA`. Now a line is prose only if a word follows the blanks, so both get `AE` again.
The test is `TestAPaddedHeaderIsNotTakenForProse`, which fails without that.

[A third tester](../../checks/fixes-tried-follow-ups.md) got the same single `AA` with a blank and then a tab, a blank and another separator, or a blank as the separator.
Now a line that holds `^~\&` is never prose. The whole line is looked at, so prose with 13 blanks or more after `MSH` no longer spoils its batch.
The tests are `TestALineWithTheEncodingCharactersIsNotTakenForProse` and `TestProseMayHaveAnyNumberOfBlanks`, which fail without that. The tester wrote the fix, and nobody else has tried it.
