# An independent check of candidates' turns and of cut links in the status

A tester who wrote neither fix tried to break [the order of turns](../bugs/consensus/bug-cut-follower-took-the-turn.md) and [the status of cut links](../bugs/status/bug-status-missed-a-cut-between-followers.md).

## What it found

- [The count of failures took exponential time](../bugs/status/bug-status-missed-a-cut-between-followers.md#the-count-took-exponential-time) in very large groups. It is now bounded.
- The known issue of stuck candidates was worded too narrowly. Once an outage is half a minute old, each turn takes 32 s. If only some links are then mended, the node that can win may be last in the order.
  In the simulator that took up to 65 s among three acceptors, and 125 s among five. The wait is bounded, which it was not before. The README now says so.

## Elections, in the simulator

Each case ran with the gap between turns and without it. One node reached all the others.

| Cases | Not ended, without | Not ended, with | Over 5 s slower with it |
|---|---|---|---|
| 800, of 3, 5 and 7 acceptors: cuts one way and both, restarts, dead and paused candidates; 130 s allowed | 104 | 0 | 1, of 13 s against 5 |
| 86, of 3, 4, 5 and 7: up to 50 s of cuts, and then one node's links are mended; 300 s allowed | 15 | 0 | 4, the worst of 65 s against 7 |

Another 157 of the second kind ran only with the gap, and all ended. Restarts of all nodes across round trips of 0.14 to 1.8 s took as long as before.
A liar that claims a new round every 3 s holds an election up, as it did before. With a spare admitted, appends went on 5 s after the operator asked for its replacement.

## Real processes

- A leader that restarted between cut followers took an append after 12 s among three, and after 61 s among five, which is the known issue. Seven with two stuck candidates took 6 to 15 s.
- No link was named falsely after restarts, pauses, an isolation or replacements, with five acceptors under load and with three matchmakers that were no acceptors.
- A one-way cut, and a cut to such a matchmaker, showed in under 8 s, and went within 2 s of the mending.

## The tests

Each new test failed with its part of the fix taken out. All passed 20 times, and 3 times with the race detector, on a busy machine.

## Not tried

Long round trips, mixed builds, long names and groups of over seven on real processes. Names were only read: they are unique, and hold no space or semicolon.
