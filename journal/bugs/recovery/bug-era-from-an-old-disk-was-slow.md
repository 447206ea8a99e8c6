# An era from an old disk was slow to read, and a gap stopped the lists

**Found by** [two](../../checks/promise-check-11.md) independent [checks](../../checks/fixes-tried-salvage.md), once each (K116).

**The lists.** `kestrel orphans` listed nothing and exited 75 at a gap in the kept branch. A read that fails below the base [no longer stops the lists](bug-old-receipt-stopped-the-lists.md):
`TestAReceiptFromBelowAGapKeepsNoOrphanOffTheLists`.

**The slow era.** In `outside/recoveries.py` it took 39 s to be read back, where others took 3. The cause is not known.
In a later run on three busy cores, the resends and the reads of that era took 8 s, and those of the other two 2 and 8. So it has no test.
