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

**That search was bounded**, because an old archive takes hours to list. It missed an era that had left nothing under `eras/` or `charters/`, and ended over 16,000 segments below the branch that it gave up.
An independent check found that junk could cut it shorter still (`TestFalseObjectsAtOneHeightDoNotCutShortTheSearchForAnEra`).

**Second fix.** The names of a later era's segments now begin with the era, so they lie together, after the first era's. One short listing for each era shows every era that has any object left, wherever it ends.
Other reads list only the eras whose recoveries they know, and merge those by height, so false eras cost a node nothing.

**Tests.** `TestAnEraThatOnlyOldSegmentsShowIsFound`, `TestAnArchiveOfTheFirstLayoutIsRefusedUntouched`.

**Cost.** The layout changes. The marker says which it is, and nodes, audits, `kestrel archive read` and a restore refuse an archive of the first layout, untouched.
Each search for a block makes one more listing for each recovery that the log has had. The listing of 16,000 segments is gone.

An archive that has lost *every* object of an era is, byte for byte, the archive as it was before that era. No reader of it alone can tell. A restore also has the consortium's record of each era.
The option that passes a liar's junk also passes gaps, so an operator who does not want that must have the object removed.
