# A read was told that entries were discarded which a node had

**How it showed.** An independent tester of the core had acceptors that discard, and a replica that had been off. A read from 0 was told that all before position 5 was discarded, though `--limit 1` gave entry 0. That broke promises 50 and 52.

**Cause.** A page needs the bodies of all its blocks. If a later one was lacking, the first was called discarded. So up to 1 MiB of sound entries below each gap was skipped.

**Fix.** After such a failure the page grows from the least, and the longest that is whole is given.

**Test.** `TestEntriesBelowADiscardedGapAreNotCalledDiscarded`, which fails without the fix. In the tester's script the eight entries below the gap are now read.

**Cost.** A read at a gap fails twice before it says so.

**Still open.** The script still ends in "BUG". A page must end at a certificate, so blocks that share one with a discarded block are still called discarded
(`TestKnownBugAnEntryThatSharesACertificateWithADiscardedOneIsCalledDiscarded`). In the same run the error named a position that was itself gone, and a second error named the true start.
A refusal that says "try again" would keep a reader there for good. The cure is a page that may end before its certificate, which both clients would have to learn. That was not tried.
