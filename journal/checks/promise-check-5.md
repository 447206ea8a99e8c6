# The promises, checked from outside a fifth time

An independent check ran [`outside/run`](../../outside/README.md) and the earlier reproductions against [the 62 promises](../../docs/reference/promises.md), at eb71775, on 8 of 32 cores of a busy machine.
It changed no product code, limit or rule, and one scenario only in a copy. Later commits were not checked.

**No run lost an acknowledged entry outside a declared recovery, or gave a wrong answer. Four bugs were found, each a wait or a stop.**

| Bug | Promises | How it showed |
|---|---|---|
| An HL7 order is refused again and again if its patient has many archived messages | 35, 43, 55 | With 190, and a sound bucket that takes 80 ms a request: `AR` ten times in 100 s. With no delay, `AA` in 0.4 s |
| Replicas stop following while every acceptor is a leaver | 7, 34, 43, 55, 58 | `anchors`, seed 702: two appends waited 48 and 60 s. With paused newcomers and no load, no answer in 50 s, twice. With one acceptor staying, at once |
| A resend from far back waits for minutes (G5) | 30, 43 | Through that bucket, 77 s from 150 entries back, and 229 s from 450. With no delay, 2 and 4 s. The answers came without error |
| A node that starts with a wrong clock exits | 32, and then 33, 57, 58 | `clocks`, seed 703: code 75. The service file would start it again |

## The runs

| Run | Appends | Result |
|---|--:|---|
| `outside/run 701` | 884,763 | 40 held, none broken, 22 not exercised |
| 702: `anchors revocations moves all-moved gateways failing-reads far-apart` | 292,409 | **`anchors` broke 55 and 58**, with three clusters on six cores |
| 702: `anchors` alone, as a control | 32,305 | none broken, which does not cancel the failure |
| 703: `clocks`, `clocks-running`, with a program whose clock is shifted | 97,586 | **`clocks` broke 32, 33, 57 and 58** |
| 703: `expiries` | | no verdict: the certificates ended before its restarts had |
| 703: a copy with longer certificates | 123,052 | **33 and 55 broken**. The same cause left nodes unrenewed; and an HL7 message waited 57 s, 25 of them before any certificate ended, while lookups timed out |
| 707: a copy with more time for its last restarts | 93,348 | none broken |

In seed 701, power cuts undid 69 writes, 48 of them in `blackout`, and full disks refused 27. The self-test noticed all 79 spoiled records.

`outside/recoveries.py` **failed with seed 704**: its audit of the live folders did not say "no fork". Nine more runs looked for the cause: four passed, two failed, and three did not finish on overloaded cores.
In both that failed, a survivor had kept a commit that the recovery gave up, and without that file there was no fork. The audit said truly that a fork had been recovered, and named no one. So that rule of the script seems wrong. It was not changed.

## Each promise

| Verdict | Promises | Evidence |
|---|---|---|
| **Broken** | 7, 30, 32 to 35, 43, 55, 57, 58 | above. All held in seed 701 |
| Held | 1 to 6, 10 to 14, 19, 25 to 27, 29, 31, 41, 44 to 50, 52, 54, 56, 59, 60 | seed 701: 888,116 entries read back, 84 kills, 28 changes of members, 4,903 fresh reads, 5,878 lookups. 56 holds only with [new control ids](promise-check-3.md) allowed |
| Held | 17, 18, 20 to 22, 39 | the lab's 12 forks. `kestrel audit` named just the liars, and `kestrel verify` took each proof and refused all 720 changed ones |
| Held, by the lab's own verdicts | 36 to 38, 40; and 19 and 41 with a liar | its 68 abuses. Four failed with up to nine clusters on eight cores, and passed alone: `attestation`, `bomb`, `append-flood`, `call-flood` |
| Partly checked | 28 | 12,750 conditions, at and beyond the window's edge, over 1.7 million keys and 12 faults. The 896 that were too old were not told apart by hospital, so this shows only that none was judged wrongly |
| Held | 42 | no entry was lost below the stated position in any recovery, and resends got true answers; but see above |
| Held | 53 | 177 updates and 299 refusals with entries queued behind them, through 9 faults |
| Held | 61, 62 | `swap --aged` at 2,000 appends a second; three checks of `kestrel actions` |
| Not run | 8, 9, 15, 16, 23, 24, 51 | speed and size, the review of the design, and the growth of disks |

"Held" speaks of these runs. The README's known issues still break the promises that they name.

## The first reproductions

| Which | Result |
|---|---|
| [The 79](reproductions.md), ported as there, and given drawn seats | 77 pass, M4 with its changed script. **L13 fails**, and is a known issue. X1's honest clients were not ready within its 1 s under attack, twice; given 45 s, they append within 1.2 s and keep 98% of their rate |
| F1 to F7, G2, G8, as the lab's attacks | no harm |
| F8 to F11, G1, G3, G6 | no harm. G1 at the full load was run again alone, since its first run was too overloaded to show anything. F10's test stops at a refusal to seat the node, which is the fix |
| G5 | with a discarded body, answered in 0.3 s. **Through a slow archive it fails.** The original would hide that, since it asks once with no delay first |
| G7 | both pass: the status names each slow clock, and appends go on |

## Two changes to the harness

Both leave its limits and rules as they were.

- **b12c5c6** changes only a path through two slow links, as in `broken-swaps`, `catching-up` and `far-apart`. A packet on its way no longer takes room in the second link's queue.
  That removes queueing and loss that no scenario asked for, so those paths are a little kinder. Rates, delays and stated losses are the same.
- **d691414** ends a stuck scenario 7 minutes after its longest load. For all the earlier scenarios that is the same 12 minutes.

## Not run

`thirty-minutes`, G4, planted bugs, the `TestKnownBug` tests, lost renames, and faults of a bucket other than delay.
