# A consumer's record of one era came into force in the next

**Found by** an independent check of the connectors (Y02).

**How it showed.** A Python instance was paused with a record in flight, across a restore. The record landed in the new era, and the consumer missed 40 of that era's 60 orders.

**Cause.** A Python call is repeated in whatever era the log is in, and no reader compared a record's era with its block's.

**Fix.** Go and Python ignore a record that is in a block of a later era than its own. `client.Entry` has the era for that.

**Cost.** None.

**Test.** `TestARecordThatLandsInALaterEraIsNotInForce`, and its twin in Python.
