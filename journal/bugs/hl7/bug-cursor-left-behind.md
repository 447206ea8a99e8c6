# The HL7 bridge left its cursor among entries that it had passed over

**How it showed.** An independent tester had the bridge pass over a quiet log's last entry, let that entry be discarded, and restarted the bridge.
It stopped at each start, saying that entries were discarded, though it had missed nothing. That breaks promise 56.

**Cause.** Over entries that are not wanted, the cursor's file is written at most once a second. A write that was skipped was made up for only by the next entry.

**Fix.** It is made up for within a second, even while the listener is away, and when the bridge stops.

**Test.** `TestTheCursorIsSavedOverTheLastEntriesThatWerePassedOver`, which fails without the fix.

**Cost.** At most one more sync a second. A crash can still leave the file a second behind, like any bridge that is down while entries are discarded.
