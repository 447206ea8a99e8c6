# A caller with no links was told to stop, though the log had just its own entries

**How it showed.** An independent tester of the core sent entries 2 to 4 in one JSON call, while entry 1 was late, and entry 2 again in another call.
The first call said `GAP` of entry 2, and the final `UNLINKED` of entry 3. The log had 1 and 2 as they were sent, and took 3 when it was sent again. That broke promises 10 and 52. Nothing was lost.

**Cause.** With no link, an entry must not land once the one before it in its call has failed. The packer signs it with a false link, and reported the log's skip as final, even if that failure was only a gap.

**Fix.** The entry still cannot land. It now gets `GAP`, from the entry that came early. The resend of both shows whether the log has the caller's own entry or another.

**Test.** `TestAnEntryBehindOneThatCameEarlyIsToBeSentAgain`, which fails without the fix. The tester's script passes too.

**Cost.** `next_sequence` can then be lower than the number that the log takes next. To send again from there is safe.
