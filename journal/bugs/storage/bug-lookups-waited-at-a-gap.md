# Lookups at a newcomer waited 40 s for a dead leaver

**How it showed.** [An independent tester](../../checks/fixes-tried-leavers.md) replaced a dead acceptor and a live one, in a log with a written-off gap whose evidence no node had. Lookups at the newcomers timed out for about 40 s.

**Cause.** A new index searches for the log's first position. That search leads into the gap many times, mostly to the same headers. Each time the node waited 2 s for the dead leaver, which stays a member until it is waived.

**Fix.** A node remembers for 10 s that it has waited in vain for a header that is written off, and that the archive lacks. Its own disk is still tried first. It remembers nothing if every peer answered.

**Test.** `TestAHeaderThatIsWrittenOffIsNotWaitedForOverAndOver` fails without the fix. In the tester's case, on real nodes, lookups were answered after 44 s without it and after 8 s with it.

**Cost.** When a silent peer or a backup brings such a header back, reads that need it can fail for 10 s more.
