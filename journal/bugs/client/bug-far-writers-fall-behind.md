# Where every try timed out, appends waited over 45 s

**Found** by [an independent check](../../checks/promise-check-6.md), in `outside/run 709 far-apart`. Of 23,592 appends, 104 waited over 45 s, and the longest 48. Nothing was lost.

**Cause.** There an append takes over 4 s, and the writers' timeout is 2. So every receipt comes from [a stream that has timed out](bug-timeout-follows-timeout.md).
A trace of the clients showed one writer getting its window of 256 through once in 9 s, where its load needs once in 10. So it hardly made up for any delay, and waits added up. Three things cost time.

1. The client heard only one such stream. One that was stuck kept out the next two, which were only slow, and their answers were thrown away.
2. Every other new stream waited for a fresh head, which takes as long as an append.
3. The client gave its own packer copies of entries that the packer still had. With no link, the writer's next entries then waited until those copies had been skipped and traced.

**Fix,** in `client/late.go`. Up to four streams are heard. For 20 s after a packer's late proof, a stream to it needs no fresh head.
And the client's own packer is not given a writer's entries while it still has that writer's oldest.

**A failed attempt.** The first two parts alone made more copies. One run with them, on starved processors, broke promise 43: 209 appends waited over 45 s.

**Tests,** on whole nodes with a virtual clock. `TestWritersKeepTheirPaceThoughEveryTryTimesOut` takes 3.7 to 5 s of that clock for each order with the fix, and 5.6 to 7.6 without. It allows 6, to the slower of two writers.
`TestAStreamThatIsStuckKeepsOutNoLateAnswer` has its receipt in 5 s with the fix, and none in 20 without.
With real processes and the whole fix, two runs of that scenario broke nothing, and the longest waits were 22 and 25 s.
That scenario broke the promise only in some runs before, so a pass proves little.

**Cost.** A client may have three more streams, whose entries their packers keep for up to 20 s. If a node fails just after a late proof, the client may go back to it for up to 20 s.

**Still slow.** A writer with no link has one run of entries on its way at a time. So it can take two appends' time over each window, with or without a timeout. On such a network, give writers their links and a longer timeout.

## The fix hid a wait

[An independent tester](../../checks/fixes-tried-late-streams.md) found that a client did not see a held-back entry wait. So it sat out one more timeout, though its hospital's node had come back.
Such an entry now counts (`TestAnEntryThatIsHeldBackIsSeenToWait`, which fails without that). In the tester's script the first receipt came after 5 s, and not 14.
