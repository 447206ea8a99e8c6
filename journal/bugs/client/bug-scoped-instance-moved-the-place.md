# An instance with a scoped key made a consumer skip orders

**Found by** an independent check of the consumers (C01).

**How it showed.** A standby with a scoped key joined a consumer of the whole log. Twelve of 20 orders were never delivered while both ran, and all 20 after it took over.

**Cause.** A scoped instance moves its place past the entries that it is not given. The records did not say which kind of key the consumer had.

**Fix.** A record has the field `reads`. A scoped instance exits at a record that says `log`, in Go and in Python. A wider key may join a scoped consumer, as after a renewal, and moves `from`, so that no HL7 mark covers what was passed over.
Putting the scope in the filter's hash would have locked existing consumers out.

**Cost.** A consumer cannot be narrowed under its name. The record's version stays 1.

**Left.** An instance of 0a5b7b2 drops the field, and ignores it. So the guard holds once every instance is upgraded, and one with a key for the whole log has written.

**Test.** `TestAScopedKeyCannotMoveThePlaceOfAWholeLogsConsumer`, `TestAWiderKeyEndsTheScopedInstancesAndMovesTheBeginning`, and `python/tests/test_scoped_readers.py`. `TestARecordThatNamesNoKindOfKeyServesBoth` reads a record in the released form.
