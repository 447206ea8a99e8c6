# An export turned a damaged source into a clean one

**Found by** an independent check of audits and receipts (N10).

**How it showed.** A kept folder with a rotten commit was NOT DECIDED. Its export exited 0, and that bundle's audit said "No fork".

**Cause.** `export` copied the whole records, and only warned of the rest.

**Fix.** It exits 1, and adds a line that is no record, so every reader finds the bundle damaged too.

**Cost.** None is known.

**Tests.** `TestTheExportOfADamagedSourceIsNoCleanerThanTheSource`.
