# A consumer whose key was narrowed lost the entries that were waiting

**Found by** an independent check of the connectors (Y04).

**How it showed.** Its own hospital's order waited behind another hospital's entry. The key was renewed as a scoped one, which is not given that entry, and the order was never delivered.

**Cause.** A new holder learns which key waits from the waiting entry.

**Fix.** [A scoped key cannot go on with a consumer of the whole log](bug-scoped-instance-moved-the-place.md). The refusal names the first undelivered position, at which to begin a new one.

**Cost.** As there.

**Test.** `TestAScopedKeyCannotMoveThePlaceOfAWholeLogsConsumer`.
