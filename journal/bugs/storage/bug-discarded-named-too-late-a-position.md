# "Discarded: read from there on" skipped entries that could be read

**How it showed.** With 1,500 entries expired from the archive, a reader was sent to position 6,000, past 4,500 that were there. The same followed `from=`.

**Cause.** The answer named the first block of the newest run on the node's own disk.

**Fix.** It names the first block above the lost one that is whole on the disk, can be read from the archive, or has not been written off.
So damage that may yet be mended is met as an error, and is not skipped.

`kestrel archive read` had a like fault: after a gap of empty blocks it said that the archive went on one segment too late.

**Tests.** `TestADiscardedReadNamesTheFirstEntryThatIsLeft`, `TestAGapWithNoEntriesSendsTheReaderPastNone`.

**Cost.** Such an answer takes a listing and one segment from the archive, which the reader wants next.

**An independent check** found two more ways, which are fixed:

- The answer spoke for one node's disk, though a peer with a longer retention had more. The node now asks its peers for their first whole block, and reads the lowest before it names it
  (`TestADiscardedReadNamesTheFirstEntryThatAPeerHas`). That costs a new request between nodes, one block, and up to a second more if a peer is silent. A peer that does not answer in that time is not counted.
- After a gap, a segment that lay inside another hid the other's first blocks. `kestrel archive read` named too late a position, and `--from` said that the archive lacked entries which it had
  (`TestASegmentInsideAnotherHidesNoEntryAfterAGap`). A search that lands in a gap now lists up to 8,192 heights further.
