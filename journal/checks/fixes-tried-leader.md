# An independent test of the fixes for a slow leader, and for a lead that went round

An independent tester, who wrote neither, tried the fixes for [a slow leader](../bugs/consensus/bug-slow-leader-stays.md) and [a lead that went round](../bugs/consensus/bug-lead-goes-round.md) as of `447f083`, and compared them with `a822264`.
Each node was its own process, behind a TCP proxy that delayed, narrowed or cut its links. One writer sent two lines a second, and a new one began every 10 s. Waits and rounds were measured; the log's contents were not checked.
The machine was busy. Each case was run once, unless a number is given.

## What broke

1. **Where every link is thin, the leader steps down and no one is elected** (promise 43; new). With five acceptors that each took in 45,000 or 55,000 bytes a second, the steady writer got no receipt for 73 to 91 s, in four runs of four.
   Before the fix its longest gap was under 3 s, in three runs, though new writers waited over 45 s then too. Seven acceptors at 80,000 stalled likewise, and five at 150,000 did not.
   By reading: the leader's link fills because it leads, so it seems outpaced. With no leader, all send heartbeats to all, which fills every link. Before the fix, killing the leader caused the same stall.
2. **A slow leader stays if it is also cut from one follower** (promise 43; old). Among three, on a quiet log, new writers waited 60 s, until the fault ended, in three runs of four. With either fault alone, none waited over 1.5 s.
   The leader cannot hear the report that would make a majority. Among five, only the simulator showed it.
3. **One liar can keep a slow leader,** by giving no round trip or a long one: among three, or among five with one dead. Only the simulator showed this, and the quick majority needs that liar in both cases.
4. **A report of a stranded acceptor never lapses** (new). A node that was reported, and killed, came back over 10 s later, cut only from a new leader. It had no seat while the cut lasted, in three runs of three. Appends went on.
   It was seated before the fix, and without the earlier report.

## What held

With delays that rose to 12 s, another node led within 15 s when the leader's inbound link was slow (of three), when its outbound link was (of three), and, among five, when a follower was also slow, dead or cut from it. So it did when the leader of seven had a thin link.
A delay that followed the lead moved it every 10 s, and no append waited over 3.5 s. A replacement beside a slow former leader ended in 9 s.
No lead changed hands without end under a fixed fault, on real nodes or in 40 simulated networks of slow and cut links. In nine of those a slow leader stayed, each time with a cut link, as in 2.

## The tests

`TestTheStatusStopsWaitingForANodeThatCannotBeSeated` is the only existing test that the two fixes changed. **It is stricter than before.** "It hears no one, of 3" has the old cuts, 35 s and assertion, and now also allows no round.
The old text still passes. The limit of 45 s is for a new case only. Taking out either rule fails the case that the journal names.

The new tests of the slow leader fail if it never steps down, or does so on one node's word. Three changes pass all those tests and that of the stranded acceptor: `tolerableTrip` set to 0, a `QuorumTrip` of 0 counted as quick, and `seatableTrip` not stretched.

## Not tried

A liar on real processes, lost packets, heavy load, and the new test of five wrong clocks.
