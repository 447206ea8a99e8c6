# Orders that came in a neighbour's pack were not recorded

**How it showed.** The guide to privacy admitted it (K45). A test then read one position, and found another patient's order in the answer and not in the report.

**The cause.** A span carries whole packs, and the record had only the positions that were asked for.

**The fix.** The record covers the packs that were sent.

**The test.** `TestTheNeighboursThatComeInAPackAreRecorded`.

**The cost.** A read's first page, and each page of a read with a limit, is decoded once more.
