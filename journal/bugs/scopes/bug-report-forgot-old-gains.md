# The report left out reads, and denied patients, whose gain was older than the index

**How it showed.** An independent check of scoped hospitals found a scoped read unlisted once the gaining entry had left the index (V04). With an old hole in the sets, a hospital was told that its patient was not its own (V17).

**The cause.** The report worked out what is owed from the indexed entries alone. `Patients.Scopes` gave nothing if there was any hole, and the server took nothing for no.

**The fix.** The report joins the sets' visits with the entries, and applies `Scope.Grants`, which is the reads' own rule. `Scopes` returns what it knows beside its doubt. A hospital is refused only if its own set is whole.

**The test.** `TestAScopedReadIsListedThoughTheGainIsOlderThanTheIndex` and `TestSetsWithAHoleTellWhatTheyKnowAndCallNothingGone`.

**The cost.** None.
