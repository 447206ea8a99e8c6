# A check of the fixes to two waits, and of the changed test of an old backup

An independent tester read the fixes for [the restarted leaver](../bugs/consensus/bug-restarted-leaver-had-no-seat.md) and [the far resend](../bugs/archive/bug-resend-waited-for-each-segment.md), and tried them on real processes, on a busy machine. No entry was lost, and no answer was wrong.

## What broke

| Fix | What happened | Shown by | Cause |
|---|---|---|---|
| The far resend | After several resends, each less deep than the last, one from 195 entries back took 37 s, and one from 120 back 34 s. Alone, 150 back took 6.5 s. With one gateway, 150 back took 51 s | Real nodes; the 51 s by a virtual clock | A search that has ended keeps up to 64 of the 128 places for a minute |
| The same | With outlines of over 1 MiB a segment, the search was no faster, and made 532 reads in place of 50 | A unit test | Each such segment's evidence is fetched and thrown away, again at every step |
| The restarted leaver | It got no seat in 60 s, and one crash then stopped appends, if its newcomer looked ready and did not answer the pre-vote in time: a liar, or a node 250 ms away | The simulator only. Real nodes 255 and 280 ms away passed | A suspect is due its seats only while the newcomer looks unready |

## What held

- **A leaver** got its seats back after a restart, and after its disk was erased. Another acceptor was then killed, and an append landed in 0.1 s and 2.1 s.
- **A revoked leaver** was restarted three times, and no round was opened for it.
- **A leaver that was killed without end** caused 30 rounds in 31 s, and was released 1.1 s after its newcomer started. All 1,010 entries were read back. In the simulator it put off a newcomer up to 200 ms away by at most 1.9 s.
- **Resends.** 40 from up to 365 entries back, at 80 ms a request, got their first positions, or a conflict if their bytes differed. Sixteen ran at once while a node was killed. No node was seen above 123 MiB.

## The tests

Each fix was taken out, and its test failed. So did the test of the pace, without either half of the pace.
The leaver's two tests pass without the rule that no try begins once the newcomers are ready. No test names the bounds of 128 segments and 1 MiB.

**`TestAnOldBackupBeginsANewEra`: the old test was wrong, and the new one is as strict wherever the old one was right.** It required "valid" of two receipts that need not show it, and the runbook had said before that with less than a node's evidence `verify` may not be able to tell.
The new one requires one exact answer in each case. No limit, timing, workload or seed was changed. "Valid" was required in 7 of 7 plain runs. With nine more fresh reads before the backup, the answer was "cannot tell" in 2 of 2, and the test passed.

It shares `Headers.Ancestry` with `verify`, and would not notice if every run came to "cannot tell". `TestVerifySaysThatAReceiptStandsOnlyWithADescentFromTheRecovery` requires "valid" in one fixed case.
With the backed-up node made to lead, the answer was still "valid" in 3 of 3. So empty blocks are the cause, and a hand-over alone is not always enough.

## Not tried

A leaver that lies, or five acceptors, other than in the simulator. A resend across a recovery, or in a damaged archive. Thousands of segments on real nodes.
