# A new scoped Python consumer that was owed nothing never began

**Found by** an independent check of the consumers (C07).

**How it showed.** `run` did not return 50 s after `stop`.

**Cause.** To see whether its start was discarded, it waited for an entry.

**Fix.** It asks for one page, which may be empty.

**Cost.** None.

**Test.** `test_a_new_consumer_that_is_owed_nothing_starts_and_stops`.
