# An idle scoped consumer's record was discarded

**Found by** an independent check of the clients (C19).

**How it showed.** Only other hospitals wrote, on a log that discards. After a kill, the next instance found no record.

**Cause.** A scoped instance saved its place only every 10,000 positions. It cannot tell orders from other consumers' records, so saving for each would keep an idle log growing.

**Fix.** In Go and Python, it saves once its place is in the older half of what the log keeps. It learns that by asking for the position that is as far before its place as the end is after it. Records alone then stop prompting each other, unless they fill half the log.

**A check of the fix** showed that a scoped node keeps what the acceptors have discarded, until its disk is replaced (BA12). So the question goes to an acceptor.

**Cost.** One small read every 2 s, while it only passes entries over.

**Test.** `TestAnIdleScopedConsumerKeepsItsRecordInALogThatDiscards`, `TestScopedConsumersDoNotKeepALogGrowing`, and `test_a_consumer_that_is_owed_nothing_saves_its_place_before_that_is_discarded`.
