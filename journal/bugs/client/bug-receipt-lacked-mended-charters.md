# A receipt lacked charters that had just been mended

**How it showed.** `TestALongLineageIsFetchedOnceAndMendedIfItRots` failed in 17 runs of 1,600, at 1, 2, 4 and 32 processors. Each time the receipt's lineage began just after the rotten charter.

**Cause.** `WithLineage` listed the charters, and then asked the lineage whether one was lost. The background copy could fetch the rotten one between the two.
The lineage was then whole, and the short list was returned. So a saved receipt did not verify with genesis alone.

**Fix.** The list itself is checked. It then failed in 0 runs of 1,600.

**Found on the way.** It also gave up after eight rotten charters, since each pass finds one. With rot in twenty places, the test failed in 10 runs of 10 before the fix.
Only tries that fetch nothing new are now counted.

**Left.** If no node answers, the list is still short, and `WithLineage` has no error to return. `kestrel verify` rejects such a receipt.
