# A test counted on a recovery's base being next to an entry

**How it showed.** In a run of the CI on a busy machine, `TestAnOldBackupBeginsANewEra` got `NOT DECIDED` from `verify --era`, given only a receipt of the new era.

**Cause.** The node that the test backs up had happened to lead, and handed over as it stopped. With the machine so busy there were empty blocks between the entry and the base (a hand-over alone is not enough, as an independent check showed), and two receipts do not have their headers. The answer was true, and is the documented one.

**Fix.** The test works out from the two receipts whether their headers lead from the base to the entry. It requires "valid" if they do, and "cannot tell" if not. With the recovery's own file it still requires "valid" always.

**Cost.** None.
