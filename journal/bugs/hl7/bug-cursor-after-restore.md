# After a restore, the HL7 bridge told its operator to skip its backlog

**How it showed.** A bridge that was behind when the log was restored said "remove the cursor, and start from the era's first position".
The restore had lost nothing, but the orders between the cursor and that position were never delivered.

**Cause.** Any cursor of an earlier era was refused, with advice that suits only a cursor beyond the restore.

**Fix.** `Client.Survived` says how much of the cursor's era the log still has, through any number of recoveries. If the cursor and the undelivered
messages are all within that, delivery goes on. Otherwise the bridge names the position to go on from, which is never beyond its cursor.

**Tests.** `TestBridgeDeliversItsBacklogAfterARestore` in `cmd/kestrel`, and `TestACursorEntersAnEraOnlyWithNothingThatWasLost` in `internal/tools/mllp`.

**Cost.** None. After a fork the bridge cannot tell which branch it read, so it still needs a person.
