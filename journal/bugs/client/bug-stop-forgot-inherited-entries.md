# An orderly stop did not save inherited entries as delivered

**Found by** an independent check of the consumers (C14).

**How it showed.** An instance took over waiting entries, delivered 101 of them, and was stopped. All 101 came again.

**Cause.** It saved the inherited place until all of that was done.

**Fix.** It saves each key's first undelivered position, in Go and in Python.

**Cost.** None.

**Test.** `TestAnOrderlyStopSavesWhatItDeliveredOfInheritedEntries`, and `PlaceTest` in Python.
