# The leader's wrong clock misdated entries

**Found by** an independent check of clocks (T04, T05), on a build that can move its clock.

**How it showed.** With the leader two hours slow, `read --since 10m` lacked an order of a second ago. After one append with it eight hours fast, the log's time stood still, and a consumer's lag read 0.

**Cause.** A leader used the others' clocks only if it was over a day ahead of them.

**Fix.** If a majority of the acceptors are all over 5 s ahead of the leader, or all as far behind, it dates its blocks by the nearest time of which that is not so.
A dead acceptor counts by its last heartbeat, and the time since. No minority can move an honest leader's time.
Clocks that are over a day ahead are still not followed, since a time in the far future cannot be taken back.

**Cost.** If most clocks are wrong in the same direction, by under a day, a leader with the right time now follows them.

**The first fix backdated blocks.** It aged the others' clocks by the core's own, which stands still in a pause. An independent check paused a leader for 9 s, and its next order was dated at the start (BM05).
They are now aged by the monotonic clock. A suspended machine stops that too, until the next heartbeats. The simulator had no such clock, so the test was at first made easier. An independent check objected, and the test's leader now has one.

**Tests.** `TestALeadersWrongClockMisdatesNoBlock`, `TestAPauseBackdatesNoBlock`.
