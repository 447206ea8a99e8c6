# The promises, checked from outside a sixth time

An independent check ran [`outside/run`](../../outside/README.md), the earlier reproductions and the lab's attacks against [the 62 promises](../../docs/reference/promises.md).
It checked the code before this page's fixes, and before any others that came with them. It had 10 of 32 cores of a busy machine, and two clusters at a time. It changed no limit, scenario or rule.

**No run showed a lost entry outside a declared recovery, or a wrong answer. Two scenarios broke promises, by a stop and by a wait.**

| Bug | Promises | How it showed |
|---|---|---|
| If every acceptor starts with a hole above its checkpoint, the log can stay stopped | 3, 11, 14, 31, 32, 33, 43, 45 | `failing-reads`, seed 709: a power cut everywhere, and a fifth of all reads failing for 6 s. There was no leader for the run's last 235 s. The audit found 913 blocks and no fork |
| Where round trips are 1.6 s, an append can wait over 45 s | 43 | `far-apart`, seed 709: 104 of 23,592 appends, the longest for 48 s. All were answered |

## The stop

It has two causes. Both are left over from [rot after the checkpoint](../bugs/storage/bug-rot-after-the-checkpoint.md), whose test stops its nodes with nothing in flight.

1. A node that starts below a hole drops its pending blocks, and still names the highest in every election. `finishReplay` brings back only the committed ones. So each candidate waits for a block that no core holds.
   It needs no failing read. Three acceptors were killed under load, and one bit was flipped on each disk, each in another block. No append was answered in 47 s. With no flipped bit, one was in 0.1 s. A further restart ended the stop.
2. Backfill can write the top block again without its certificate, and a read must end on one. In a build that logged more, all five stores held block 1001, and none gave it to its core.
   That the certificate was missing was read from the code, and not from the disks.

The check tried a cure in a copy. Giving the core its pending blocks mended the flipped bits in three runs of three, but `failing-reads` still failed.
With the top's certificate kept too, four short runs of that episode were healthy within 5 s. The whole scenario then passed, which says little, since its nodes happened to start from a checkpoint at their top.

Both causes are [now fixed](../bugs/storage/bug-start-forgot-pending-blocks.md). The wait is still a known issue.

## The wait

The slow links cost an election, and each writer's first burst of receipts came 16 to 24 s after they began. One writer then got none for 20 s, during the replacement. Why was not found.
[An earlier run](../bugs/consensus/bug-long-round-trips.md#what-is-left) saw the same. This time the harness's network was at most 40 ms late, so overload does not explain it.

## The runs

| Run | Appends | Result |
|---|--:|---|
| `outside/run 708` | 862,578 | 40 held, none broken, 22 not exercised |
| 709: `anchors revocations moves all-moved gateways` | 140,225 | none broken |
| 709: `failing-reads`, `far-apart` | 69,132 | **both broken**, as above |
| 709: only the first two episodes of `failing-reads` | 45,480 | **broken** in the same way |
| 709: `clocks`, `clocks-running`, with a program whose clock is shifted | 87,546 | none broken |
| 709: `expiries` | | no verdict: its first certificates ended before the restarts that come before their renewal |
| 710: `expiries`, alone | 93,938 | none broken |
| `outside/recoveries.py`, seed 709 | | none broken, in three recoveries |

Power cuts still undo writes: 59 in seed 708, of which 37 were in `blackout`. Full disks refused 25. The self-test noticed all 79 spoiled records.

## Each promise

| Verdict | Promises | Evidence |
|---|---|---|
| **Broken** | 3, 11, 14, 31, 32, 33, 43, 45 | above. 3 and 14 broke because the log could not be read. All held in seed 708 |
| **Broken**, as a known issue | 35, 55 | L13, below. Both held in the scenarios |
| Held | 1, 2, 4 to 7, 10, 12, 13, 19, 25 to 27, 29, 30, 34, 41, 44, 46 to 50, 52, 54, 56 to 60 | seed 708: 866,202 entries read back, 84 kills, 28 changes of members, 4,852 fresh reads, 6,235 lookups. 56 holds only with [new control ids](promise-check-3.md) allowed |
| Held | 17, 18, 20 to 22, 39 | the lab's 12 forks. `kestrel audit` named just the liars, and `kestrel verify` took each proof. No changed proof was tried |
| Held, by the lab's own verdicts | 36 to 38, 40; and 19 and 41 with a liar | its 69 abuses, once each |
| Held | 42 | no entry was lost below the stated position, and 20,296 resends got true answers |
| Held | 62 | two checks of `kestrel actions` |
| Not run | 8, 9, 15, 16, 23, 24, 28, 51, 53, 61 | speed, size and age; the review of the design; very old marks; the growth of disks; entries behind a refusal |

"Held" speaks of these runs. The README's known issues still break the promises that they name.

## The first reproductions

[The 79](reproductions.md) were ported afresh as that page says, and given drawn seats. The ports were not run on the code that first showed the bugs.

| Which | Result |
|---|---|
| 76 | pass, M4 with its changed script. One of S1's was run a second time, once it had been ported to the marker's present form |
| L13 | **fails**: an HL7 message waits for the archive. It is a known issue. Its `AR` still says that the quorum may be lost |
| M7 | could not be staged, [as before](promise-check-4.md): its read is not told that entries have expired |
| X1 | not ported, and not run |
| F1 to F7, G2, G3, G8, as the lab's attacks | no harm |

## Not run

The reproductions of F8 to F11, G1 and G4 to G7, apart from the scenarios that cover them. `thirty-minutes`, planted bugs, the `TestKnownBug` tests, lost renames and faults of a bucket.
