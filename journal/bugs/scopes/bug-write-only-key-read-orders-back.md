# A key that may only write could read its earlier orders back, with no record

**How it showed.** An independent check gave `Log/Trace` a writer's id, a number and a wrong leaf (V06). It got each order, with its patient.

**The cause.** The proof of a conflict is the other entry, and any writer was given it. The recorder knew only of reads, lookups and receipts.

**The fix.** A key that may not read gets only the indexes, as `conflicting`, and its packer believes that of its own hospital or of two others. A reader still gets the proof, which is recorded as a receipt.

**Not chosen.** The other entry's leaf and path prove nothing of its writer or number. The pack's outline would, but it shows the hashes of other patients' keys.

**The test.** `TestAKeyThatMayOnlyWriteIsToldOfAConflictAndGivenNoEntry`, and `TestEveryCallThatGivesAClientAnOrderIsRecorded`, which takes its calls from the schema.

**The cost.** For a write-only key that signs its own packs, a conflict is hearsay and names no position. A client of 0a5b7b2 with such a key is told that the entry cannot be traced.
