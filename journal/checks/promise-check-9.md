# The promises, checked from outside a ninth time

An independent check ran [`outside/run`](../../outside/README.md) against [the 62 promises](../../docs/reference/promises.md), after the fixes that followed [the eighth check](promise-check-8.md).
It checked 10f0740. It had 16 of 32 cores of a busy machine, and four clusters at a time. It changed no product code, and no limit, scenario or rule. It ran nothing twice.

**None of the 23 scenarios run broke a promise, nor did three recoveries.** No scenario's audit found a fork.

| Run | Appends | Result |
|---|--:|---|
| `outside/run 714` | 852,461 | 40 held, none broken, 22 not exercised |
| 607: `far-apart anchors failing-reads gateways` | 108,579 | none broken |
| 607: `expiries revocations moves all-moved` | 161,343 | none broken |
| `outside/recoveries.py`, seed 607 | | none broken |

Power cuts still undo writes: 56 in seed 714, of which 39 were in `blackout`; and 19 in seed 607. Full disks refused 28. The self-test noticed all 79 spoiled records.

## Seen, though no rule looks for it

- **In `far-apart` the status found no quorum while there was one.** The timeline shows that from 3 s after the links became slow until they were mended, 107 s later. A replacement was made meanwhile, in 39 s, and no append waited over 45 s.
  The status said that the node "could not reach a quorum, so what it says may be out of date". Promise 48 counts a quorum that is falsely claimed as a breach, and not one that is missed. The cause was not sought.
- No timeline advised `kestrel shut-out`. In the last two checks, that of `far-apart` did.

## Each promise

| Verdict | Promises | Evidence |
|---|---|---|
| Broken | none in these runs | |
| Held | 1 to 7, 10 to 14, 19, 25 to 27, 29 to 35, 41, 43 to 50, 52, 54 to 60 | seed 714: 856,093 entries read back, 84 kills, 28 changes of members, 4,657 fresh reads, 5,722 lookups. 19 and 41 had no liar. 56 holds only with [new control ids](promise-check-3.md) allowed |
| Held | 42 | recoveries from the archive, one disk and an old disk gave up 320, 120 and 416 acknowledged entries, none below the stated position. Resends got true answers |
| Held | 62 | three checks of `kestrel actions`, in seed 607 |
| Not exercised | 8, 9, 15 to 18, 20 to 24, 28, 36 to 40, 51, 53, 61 | speed, size and age; liars and hostile keys; the review of the design; very old marks; the growth of disks; entries behind a refusal |

"Held" speaks of these runs. The README's known issues still break the promises that they name.
The eighth check found 23, 35, 43, 45 and 46 broken in cases outside the harness, which were not run here.

## Not run

`clocks`, `clocks-running` and `thirty-minutes`.
The first reproductions, the lab's forks and attacks, planted bugs, the `TestKnownBug` tests, lost renames and faults of a bucket.
