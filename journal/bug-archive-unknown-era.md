# An archive that had lost an era's records gave the branch that the era had abandoned

**How it showed.** Two doubts from an independent check were staged as tests.

1. The archive lacked a recovery's own object and its era's first charter, and the abandoned branch was over 256 blocks longer than the era. `kestrel archive read` took that branch for the log.
   From the start it reported a fork, and from a later position it printed abandoned entries and exited with 0.
2. One object that the store would not give, under `eras/` or `charters/`, stopped every read and every restore. No option went past it, and any node can leave one.

**Cause.** Eras were looked for only in those two folders, though an era's first segment holds its recovery too. An object there that was withheld was always fatal, and one that was damaged never was.

**Fix.** A reader with no cluster also looks through the names of the newest segments, and reads those of an era that it does not know.
One rule then covers all three places: if a name claims an era whose recovery is still unknown, the read or the restore stops and names the object.
`--unlinked` and `--declare-lost` go on, and say so. An object of an era that is known, or of the first, no longer stops the search.

**Tests.** `TestAnArchiveThatHasLostAnErasRecordsDoesNotGiveWhatItAbandoned`, `TestAWithheldObjectOfAnUnknownEraCanBeDeclaredLost`.

**Cost.** Each such read or restore lists the evidence and outlines of about 16,000 segments more, and finds the archive's end once more. Both take seconds on a remote store (worked out, not measured).
A liar's plain junk with a false era in its name now needs the option, as a withheld object does. No reader can tell it from the last trace of a true era. No format changes.

**Still open.** The search is bounded, because an old archive takes hours to list. An era that has left nothing under `eras/` or `charters/`, and ends over 16,000 segments below the branch that it gave up, is missed:
`TestKnownBugAnEraThatOnlyOldSegmentsShowIsMissed`. The cure is a folder for each era's segments, which changes the layout. It was not tried.

**An independent check** found that junk with names at one height used up the search, so that a short abandoned branch was given. Objects that end together now count as one: `TestFalseObjectsAtOneHeightDoNotCutShortTheSearchForAnEra`.
Junk at every height can still cut the search to 16,000 blocks. And the option that passes a liar's junk also passes gaps, so an operator who does not want that must have the object removed.

A second independent check read the new count, and found no fault: it can only make the search go further.
