# The advice for a new filter missed messages, once a cursor had been raised

**Found by** an independent check of the connectors (U08).

**How it showed.** An operator went back as the error said, and an earlier dispense never came.

**Cause.** `from` served both as the start of marks, which a raise moves, and as the start of the filter.

**Fix.** The cursor has `filter_from` too. For an older cursor the advice is its lowest position. `at_from` tells the bridge's own move of `from` from an operator's.

**Cost.** Two optional fields in the cursor.

**Test.** `TestARaisedCursorKnowsWhereItsFilterBegan`.
