# On a narrow uplink, a backlog fed itself and never drained

**Found by** the story `narrow-uplink`, which failed now and then, in CI too.

**How it showed.** "Waited 20s for the backlog of the start to drain", in 7 runs of 118 at 0a5b7b2, and 5 of 119 at 37342f3e.
The hospital's link was full at 12 MiB/s, and under 3 MiB/s were committed.

**Cause.** The router's account of the uplink's queue left out three things: copies that were sent again, single copies beyond a debt of 100 ms, and all other traffic.
So it saw room for five copies while a queue of 300 ms stood. No pack was then listed for 150 ms, which is a stall, and its remedy sent the whole window again, behind the same queue.

**Fix.** Every copy is charged to the link, and debt is forgiven only as packs end. No stall is remedied while the packs are still in the queue.
A pack gets one copy while the unanswered copies would take the link over 150 ms, which is how other traffic shows.

**Tried.** The first two changes alone left 2 starts of 60 undrained after 4 s, against 5 of 40 before. With the third, all of 30 had drained in 2.5 s.

**Cost.** While the log stands still, packs go to one copy sooner. If `link` is set far too low, a remedy comes later by the time that such a link would take for the window.

**Tests.** `TestPacksThatWaitForTheUplinkAreNotSentAgain`, `TestManyUnansweredCopiesLeaveRoomForOnlyOne`, and the story, which is unchanged.

## The long tail

The longest wait was then 0.16 to 0.57 s in 80 runs, and in one run of CI 0.608, against a bound of 0.6.

**Cause.** A trace of the link, in steps of 100 ms, showed it full for the first 2.5 s. A burst may use the whole link, but the replica also sent 2 to 4 MB/s to its mates and the archive.
The bound on unanswered copies held the queue at its limit, and the budget's savings refilled it each time that it fell.
That queue brought a remedy, whose copies were charged to the link and not to the budget. So new packs went on taking their full share beside them.

**Fix.** The savings lapse once the unanswered copies show a queue. Copies that are sent again come out of the budget.

| The story's longest wait, in seconds | Runs | Median | Worst |
|---|---|---|---|
| before | 24 | 0.25 | 0.43 |
| the savings lapse | 84 | 0.17 | 0.41 |
| and resent copies are charged | 60 | 0.16 | 0.23 |

**Cost.** After a stall, packs go to one copy for up to about 100 ms longer, and a burst has to save up again.

**Tests.** `TestAQueueEndsABurst` and `TestCopiesThatAreSentAgainComeOutOfTheBudget`. The story and its bound are unchanged.
