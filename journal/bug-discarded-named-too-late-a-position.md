# "Discarded: read from there on" skipped entries that could be read

**How it showed.** With 1,500 entries expired from the archive, a reader was sent to position 6,000, past 4,500 that were there. The same followed `from=`.

**Cause.** The answer named the first block of the newest run on the node's own disk.

**Fix.** It names the first block above the lost one that is whole on the disk, can be read from the archive, or has not been written off.
So damage that may yet be mended is met as an error, and is not skipped.

`kestrel archive read` had a like fault: after a gap of empty blocks it said that the archive went on one segment too late.

**Tests.** `TestADiscardedReadNamesTheFirstEntryThatIsLeft`, `TestAGapWithNoEntriesSendsTheReaderPastNone`.

**Cost.** Such an answer takes a listing and one segment from the archive, which the reader wants next. Without an archive it still speaks for one node's disk: a peer with a longer retention may have more.
