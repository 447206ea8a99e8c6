# A check of the fixes to reads

An independent tester read the fixes to [paged reads](../bugs/client/bug-paged-read-ends-early.md), [entries called discarded](../bugs/storage/bug-sound-entries-called-discarded.md) and [the blamed spare](../bugs/status/bug-pause-blames-a-spare.md), and tried them with a process for each node. The runs were few and short, on a busy machine. This page is as of those four commits.

## What broke

In a log that discards, with one acceptor of three killed, `kestrel lookup` of a key with discarded entries failed as "unavailable", in 3 clusters of 3. Before the fixes it answered in 3 of 3, in 20 to 26 s. With every node up it takes 0.1 s.

When no node has a block's outline, `ReadSome` asks for it a second time, and waits again for the dead peer. It then searches for a start, which a lookup does not use. One call went from 3.3 s to 6.3 s or more, and the Go client gives a first attempt 5 s.
A resend of a discarded entry went from 3.5 s to over 9 s. A trial build with no second read took 4.3 s for a call, and the lookup answered.

## Slow before the fixes too

With an acceptor down, a read at a gap sometimes times out in place of saying "discarded". So can a Python lookup. Before the fixes, a key with over a thousand discarded entries got no answer in 100 s.

## What held

- **Eight gaps, two of them behind a page that ended before its certificate.** At four, Go readers (plain, short, filtered, fresh and following), JSON readers and the Python follower each got exactly the entries up to the gap, and then "discarded". The Go and JSON readers asked an acceptor, a replica and a gateway. Every named start could be read, and each run's first and last entry had a receipt.
- **A lying node.** A proxy with a node's key split pages, dropped their rest, skipped, repeated and overlapped blocks, and gave a false `next` or `end`. The Go client never skipped or repeated an entry, and reported no fork. Receipts from split pages were valid, and the evidence showed no fork.
- **A gateway whose only acceptors in reach were behind,** with no quorum, gave the true `end` or "try again". The old code ended the read at 15 of 30.
- **Other callers,** by reading. Lookups, receipts and resends use only a span's first block. The index reads outlines, and the archiver has a path of its own.
- **A pause** of three acceptors for 65 s named no spare.

## The changed tests

All four are as strict as before, and each fails on the old code.

- `TestEntriesGoOnlyBeyondBothRetentionAndKeepFrom` still requires one exact position, and now reads it too.
- The test of a shared certificate now marks its first block as whole. The old fixture, unchanged, no longer shows the bug either. Nor does the old test of a pause.
- The test of a paged read lets its laggard catch up after a call has failed or waited, since no node could otherwise finish the read. It requires all four entries, with three laggards where there was one.

Not tried: gaps in an archive, a recovery between two pages, a liar behind a gateway or before the Python client, and a real flood after a silence.
