# An orderly stop did not save inherited entries as delivered

**Found by** an independent check of the consumers (C14).

**How it showed.** An instance took over waiting entries, delivered 101 of them, and was stopped. All 101 came again.

**Cause.** It saved the inherited place until all of that was done.

**Fix.** It saves each key's first undelivered position, in Go and in Python. That needs all of a key's inherited entries to have been read, so none is delivered sooner.
An independent check (A03) found that Python did not wait at first. It still does not once 64 MiB are waiting.

**Cost.** None.

**Test.** `TestAnOrderlyStopSavesWhatItDeliveredOfInheritedEntries`, and `PlaceTest` in Python.
