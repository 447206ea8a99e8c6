# An independent check of the fixes to timeouts, clocks and the data path

An independent tester tried to break 8738765, a822264, 99002d1, bbbbec8, 63aa0b1, d9a0852, b29cef5, a84567b, 85ee319 and c4671e0, at eb71775.
"Before" is that commit with a822264's changes to the core taken out.

## What broke

Both were shown on five real nodes, each behind a TCP proxy at its peer address.

**A leader whose inbound link grew slow kept the lead, and new writers waited.** Its heartbeats went out on time, and its own timeouts stretched, so no one replaced it. The other four were sound.

| What came in to the leader | The longest wait of a new writer | Before |
|---|---|---|
| was capped at 45,000 bytes a second | 60 and 74 s, with no election | 15 s, with an election |
| was delayed by up to 25 s, on a quiet log | 105 s, twice: until the fault ended | 4 s, with an election |
| was delayed by up to 30 s, under steady appends | 110 s | 112 s: an older bug |

**The lead changed hands every 7 s without end**, while a restarted acceptor was 1.25 s from all the others. Followers reported it as stranded, and no leader could seat it.
The status took that for routine work throughout. Before, no round was opened, and the status said "stuck". It showed in both runs, and in the simulator. Appends went on.

## What held

- `stale-answers` and `restored-writers` broke no promise, in one run each: 75,750 appends and 1,699 fresh reads.
- With packets delayed both ways, a leader that was moved gradually towards 1.8 s or more away was replaced by an election, and a restarted acceptor 0.6 to 1.2 s away got its acceptor's seat.
  Further such runs were void, since the machine was overloaded.
- In the simulator, one node of three or five, leading or not, lied in all four new fields and in its clock. It opened no extra round, stopped no append, and was replaced within 0.2 s.
- Each fix's test failed with the fix taken out, and passed with it. For a822264, ten parts were taken out one at a time, and nine made a test fail.
  The tests of clocks that it added pass without the rule that a follower whose own clock leaps asks the others for theirs.

Wrong clocks and liars were not tried on real processes. The fixes bbbbec8, 63aa0b1, d9a0852, b29cef5, a84567b and 85ee319 were read, and their tests run, but their own cases were not staged on real processes.

## The changed tests

| Test | Verdict |
|---|---|
| `TestKnownBugMostClocksAheadHoldUpAReplacement` | Stricter: the same story must now end |
| `TestKnownBugMostClocksWrongForAMomentAndARestartStopTheLog` | Stricter: the same story must now go on, and what is left has a known-bug test of its own |
| `TestKnownBugALeaderThatCannotReachARestartedAcceptorLeavesItWithoutASeat` | Stricter: six cases must end, and open no further round |
| `TestTheStatusStopsWaitingForANodeThatCannotBeSeated` | Its limit and assertion are the same, and its story had to change. But it covers less: its node now answers no one. One that answers the followers and cannot be seated is the second bug above |
| `TestABadProofThatComesAfterATimeoutGivesNoReceipt` | Stricter: it fails if late proofs' paths are not checked |

The other commits only add tests, and none changes a limit.
