# No checker objected to snapshots, records or the index in the clear

**How it showed.** By reading. [Segments were checked](../../checks/fixes-tried-after-reading.md#objects-in-the-clear), but a corrupt node's other objects counted as the store's copies in a sealed archive, and no one was told.

**Fix.** A node that reads such an object names it in the status. It takes a snapshot or records for damaged, so honest nodes store them again, sealed.
A part of the index counts as kept only when it is sealed, and lookups still take either form.

**Which objects.** In a consortium that was founded sealed, all. In one that was sealed later, those whose names are later than the first log key, with a day's slack for clocks. The index's names have no date, so there it is sealed again and not reported.

**A wrong guess** was to go by whether the store was marked after the seal. A backup that is listed later has honest objects in the clear, and nodes would have refused the only copy of old records.

**What is left.** No check takes a copy back, and one that no node reads is not found. A corrupt node could as well publish what it holds.

**Tests.** `TestASnapshotOrRecordsInTheClearAreRefusedAndReportedIfNoHonestNodeStoredThem` and `TestAPartOfTheIndexInTheClearIsReportedAndStoredAgainSealed`.
