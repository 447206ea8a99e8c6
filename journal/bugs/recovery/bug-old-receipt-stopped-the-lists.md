# One receipt from below a gap in the archive kept every orphan off the lists

**How it showed.** An independent tester restored a log whose archive had lost an old segment, and gave `kestrel orphans` a folder of receipts. The command failed, and wrote no list.

**Cause.** Nothing linked the old receipt's block to the base, so the log had to be searched from there. That read failed at the gap, and so did the whole command.

**Fix.** It then searches from the base's end. It writes the lists, with the fate `unknown` for what it did not find. It still fails, and says why.

**Test.** `TestAReceiptFromBelowAGapKeepsNoOrphanOffTheLists`.

**Cost.** Those lists may have entries that are in the log. The later sources alone give exact fates.
