# Entries that were declared lost were on no list

**Found by** an independent check of the operator's tools (O12).

**How it showed.** After `--declare-lost`, `orphans` was given the lost order's receipt, and said that there were no orphans.

**Cause.** It took a kept header for kept entries.

**Fix.** It reads the log at each receipt of a kept block. An entry that is gone is listed as `unknown`. It is not `orphaned`, since it keeps its position and may have been acted on.

**What was tried, and what is left.** `verify --era` asks no node. It says that the receipt's block stands, which is true, and not whether the entry can still be read.

**Cost.** One read for each run of nearby receipts, and one for each that is gone. Receipts of entries that were discarded on purpose are listed too.

**Tests.** `TestAReceiptOfAKeptBlockIsListedIfTheLogHasLostItsEntry`.
