# A scoped reader was told that the newest entries were gone

**How it showed.** An independent check of scoped hospitals read the end of a log whose sets had a discarded hole (V11). It got `REASON_GONE`, with a position below where it began.

**The cause.** The error wrapped the filler's own `GoneError`, which the server found first.

**The fix.** The error only quotes that problem.

**The test.** `TestSetsWithAHoleTellWhatTheyKnowAndCallNothingGone`.

**The cost.** None.
