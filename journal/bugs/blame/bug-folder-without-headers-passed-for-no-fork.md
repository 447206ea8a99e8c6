# A data folder that had lost its headers passed for no fork

**Found by** a second independent check of the operator's tools (Z03).

**How it showed.** `evidence/` was a link to another disk, and the auditor's copy did not follow it. With a receipt of the other branch, the audit said "No fork" and `whole: true`.

**Cause.** The audit read the pages of headers that were there, and never compared them with the catalog.

**Fix.** It takes the missing headers and certificates from the blocks themselves. If the last header of a run is lost there too, the source cannot be read. Any other hole shows as a break.

**Cost.** None is known.

**Tests.** `TestAFolderThatHasLostItsHeadersHidesNoFork`.
