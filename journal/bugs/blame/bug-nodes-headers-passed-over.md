# A node's `evidence/` alone passed for no fork

**Found by** an independent check of the fixes to recovery, audits and keys (G01).

**How it showed.** Given that folder without the rest, and a receipt of the other branch, an audit said "No fork", and exited 0.

**Cause.** An [earlier fix](bug-gathered-folder-taken-for-a-data-folder.md) required a catalog or segments of a data folder. The pages of headers were then passed over as unknown files.

**Fix.** Pages of headers in `evidence/` make a data folder too. Such a page outside a data folder is an error.

**Cost.** None is known. The folder alone may not prove its last blocks committed: in the test, the audit proves the offence, and not the fork.

**Tests.** `TestANodesHeadersAloneHideNoFork`.
