# Orders that came in a neighbour's pack were not recorded

**How it showed.** The guide to privacy admitted it (K45). A test then read one position, and found another patient's order in the answer and not in the report.

**The cause.** A span carries whole packs, and the record had only the positions that were asked for.

**The fix.** The record covers the packs that were sent.

**The test.** `TestTheNeighboursThatComeInAPackAreRecorded`.

**The cost.** A read's first page, and each page of a read with a limit, is decoded once more.

## Two more ways

An independent check of the connectors found that a read by hospital is sent whole packs too, and was not widened (U03). Every span that an unscoped key is given is widened alike.
An earlier check noted that a pack's resent and refused orders have no position, so no range covered them. The record names their keys, at 16 bytes each for each reader of packs, and every such page is parsed once more.
`TestTheNeighboursInAReadByHospitalAreRecorded` and `TestAResentOrderThatComesInALaterPackIsRecorded` show them.
