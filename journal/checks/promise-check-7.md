# The promises, checked from outside a seventh time

An independent check ran [`outside/run`](../../outside/README.md) against [the 62 promises](../../docs/reference/promises.md), after the fixes that followed [the sixth check](promise-check-6.md).
It checked the code before any fixes that came with this page. It had 16 of 32 cores of a busy machine, and four clusters at a time. It changed no limit, scenario or rule, and ran nothing twice.

**None of the 20 scenarios run broke a promise.** No audit found a fork.

| Run | Appends | Result |
|---|--:|---|
| `outside/run 711` | 904,367 | 40 held, none broken, 22 not exercised |
| 709: `failing-reads`, `far-apart`, which both broke in the sixth check | 44,312 | none broken |
| 712: `failing-reads anchors gateways` | 97,722 | none broken |

Power cuts still undo writes: 46 in seed 711, of which 31 were in `blackout`; 9 in seed 709; and 22 in seed 712. Full disks refused 26. The self-test noticed all 79 spoiled records.

## The two cases that had broken

- **[The stop](../bugs/storage/bug-start-forgot-pending-blocks.md) did not come back.** In seed 709 four of the five acceptors started again at heights from 0 to 264, and the fifth at 776. The cluster was healthy 3.7 s after reads stopped failing.
- **No append waited over 45 s in `far-apart`.** That does not show that [the wait](../bugs/consensus/bug-long-round-trips.md#appends-can-wait-over-45-s) is gone. Its cause was never found, and it has come only in some runs. The replacement took 46 s.

## Wrong advice, which no rule looks for

In `far-apart`, three acceptors said that the spare was "over its limit on messages a second", and the status advised `kestrel shut-out`. The spare was honest, and nothing had been paused.
The advice still stood when the cluster was healthy again. Why the spare sent so much was not found. No other scenario's timeline has that advice.

## Each promise

| Verdict | Promises | Evidence |
|---|---|---|
| Broken | none in these runs | |
| Held | 1 to 7, 10 to 14, 19, 25 to 27, 29 to 35, 41, 43 to 50, 52, 54 to 60 | seed 711: 907,772 entries read back, 84 kills, 28 changes of members, 5,092 fresh reads, 5,843 lookups. 19 and 41 had no liar. 56 holds only with [new control ids](promise-check-3.md) allowed |
| Held | 62 | seed 712 |
| Not exercised | 8, 9, 15 to 18, 20 to 24, 28, 36 to 40, 42, 51, 53, 61 | speed, size and age; liars and hostile keys; recoveries; the review of the design; very old marks; the growth of disks; entries behind a refusal |

"Held" speaks of these runs. The README's known issues still break the promises that they name. The sixth check found 35 and 55 broken by one of them, L13, which was not run here.

## Not run

`revocations`, `moves`, `all-moved`, `clocks`, `clocks-running`, `expiries`, `thirty-minutes` and `outside/recoveries.py`.
The first reproductions, the lab's forks and attacks, planted bugs, the `TestKnownBug` tests, lost renames and faults of a bucket.
