# A whole run's records vanished, with no `missing` line

**How it showed.** An independent check of scoped hospitals started a node whose folder `access` was read-only (V07). It answered lookups. After a restart nothing told of them.

**The cause.** A run showed only by its first batch, and the next run joined its chain to the last that was saved.

**The fix.** A node gives no entry until it has written the file `access/begun`, which it removes once its first batch is saved. A run that finds the file reports a loss.

**Not chosen then.** To wait for the first batch would have kept every read waiting until all the records were loaded, at 8 s a GiB. Since a start [reads few](bug-start-read-every-record.md), reads [do wait](bug-answered-before-the-run-was-known.md).

**The test.** `TestANodeThatCannotBeginItsRecordsGivesNoOrder` and `TestARunThatSavedNoBatchShows`.

**The cost.** One more sync at each start.
