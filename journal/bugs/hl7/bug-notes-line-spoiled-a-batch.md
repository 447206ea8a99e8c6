# A line of a note got a batch of stored orders `AE`

**Found by** an independent check of the connectors (U07).

**How it showed.** A note had the line `MSH` between line feeds.

**Cause.** A batch was cut into parts at any line that was a part's name.

**Fix.** Inside a message, such a line is text if it has no fields and follows only line feeds.

**Cost.** None.

**Test.** `TestANotesLineThatIsAPartsNameDoesNotSpoilItsBatch`.
