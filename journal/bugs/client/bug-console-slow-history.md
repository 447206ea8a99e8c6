# The console gave up on a long, slow history

**How it showed.** By reading, after [the same fault in the HL7 bridge](../hl7/bug-hl7-long-stay.md). A test then showed it, with a far link in place of a slow bucket: a history that took 40 s was never shown.

**Cause.** The console gave a whole lookup 30 s. Its server also gave each answer a minute, counted from the request.

**Fix.** The lookup fails only after 30 s with no new page, or sooner by `--timeout`. The server's minute begins when there is an answer.

**Test.** `TestTheConsoleWaitsForALongSlowHistory` fails without either part. `TestTheConsoleGivesUpOnALookupThatMakesNoProgress` guards the limit. It was not tried in a browser, which may have a limit of its own.

**Cost.** The console holds the whole history while it reads, as `kestrel lookup` does, and time no longer bounds that. Closing the page ends the lookup.
