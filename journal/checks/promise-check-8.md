# The promises, checked from outside an eighth time

An independent check ran [`outside/run`](../../outside/README.md), the earlier reproductions and the lab's attacks against [the 62 promises](../../docs/reference/promises.md).
It checked 386c6f9, before any fixes that came with this page. It changed no product code, and no limit, scenario or rule of the harness. It ran no scenario twice.

It shared 12 of 32 cores with other work. The load average was 230 to 630, and the disk was often saturated.
So the later reproductions and attacks kept their folders in memory. The harness's scenarios used the disk.

**No run lost an entry outside a declared recovery, or gave a wrong entry. None of the 25 scenarios broke a promise. One known bug still shows, and three lesser things were seen.**

| What | Promises | How it showed |
|---|---|---|
| [An HL7 message waits for the archive](../bugs/hl7/bug-hl7-waits-for-archive.md), a known issue | 35, 43 | L13: `AR` three times, until the archive was back. The `AR` still says that the quorum may be lost |
| A spare with no address for the archive cannot serve old entries, while the status is healthy | 46, by its letter | A read there failed after its 50 s. The error and the status both name the missing setting. A spare that had it gave all 40,000 entries |
| With 100 nodes on starved processors, readers at replicas waited | 23, 45 | `kestrel-lab scale`: a fresh read never ended, and delivery took up to 59 s. The lab gives replicas the lowest priority. A control passed, with 8.4 s, which does not cancel the failure |
| The status advised shutting out an honest acceptor | none; no rule looks for it | `anchors`, once: a node came back with an empty disk, and said for 29 s or more that its own key was "over its limit on calls at once". Why was not found |

In `far-apart` the status again [advised shutting out an honest spare](../bugs/status/bug-pause-blames-a-spare.md#what-is-left). No append there waited over 45 s, and the replacement took 57 s.

## The runs

| Run | Appends | Result |
|---|--:|---|
| `outside/run 713` | 979,524 | 40 held, none broken, 22 not exercised |
| 605: `anchors revocations moves all-moved gateways failing-reads far-apart` | 264,062 | none broken |
| 605: `clocks`, `clocks-running`, with a program whose clock is shifted | 76,843 | none broken |
| 605: `expiries` | 89,933 | none broken |
| `outside/recoveries.py`, seed 605 | | none broken, in three recoveries |

Power cuts still undo writes: 82 in seed 713, of which 67 were in `blackout`. Full disks refused 26. The self-test noticed all 79 spoiled records.

## Each promise

| Verdict | Promises | Evidence |
|---|---|---|
| **Broken**, as a known issue | 35, 43 | L13, above. Both held in the scenarios |
| **Broken** by its letter, as a known issue | 56 | a delivered message has [a new control id](promise-check-3.md). With that allowed, all 431 deliveries held |
| **Broken** by its letter | 46 | the spare, above. It held in the scenarios' 77 whole reads |
| **Broken** once, under overload | 23, 45 | above. Both held with 40 nodes, and 45 in the scenarios. 1,000 nodes were not run |
| Held | 1 to 7, 10 to 14, 19, 25 to 27, 29 to 34, 41, 44, 47 to 50, 52, 54, 55, 57 to 60 | seed 713: 981,945 entries read back, 84 kills, 28 changes of members, 5,712 fresh reads, 5,378 lookups |
| Held | 17, 18, 20 to 22, 39 | the lab's 12 forks. `kestrel audit` named just the liars. `kestrel verify` took each proof, and refused all 240 changed ones |
| Held, by the lab's own verdicts | 36 to 38, 40; and 19 and 41 with a liar | its 69 abuses. One ran out of time at first; see below |
| Held, for readers | 24 | a proxy with a node's key changed one bit in each of 2,496 answers to reads and lookups, 553 of them in a payload. All 11,060 entries that the Go client handed over were true. The design was not reviewed |
| Held | 28 | a mark 1.5 million keys old, at the hospital's own replica, also after it was killed. Each of 180 races had one winner, and each of 180 late appends was refused with the true winner. Another hospital's node called the mark too old |
| Held | 42 | no entry was lost below the stated position, and resends got true answers |
| Held | 51 | 80 times a retention of 4 MiB went through the archive, with 30 kills. Bodies stayed within 5 MiB. Folders grew to 14 MiB, about half of it evidence and its index. A start read 6 to 15 MiB, with no trend. With 16 MiB and 38 times as much, the largest folder had 39 MiB |
| Held, in a small sample | 53 | 50 updates, and 44 refusals with entries queued behind them, through 10 kills and pauses |
| Held | 61 | `swap --aged` at 2,000 appends a second: two newcomers were seated, and all 40,000 appends were read back |
| Held | 62 | two checks of `kestrel actions`, in seed 605 |
| Not run | 8, 9, 15, 16 | speed and size, which so busy a machine cannot measure. The README lists them as missed or unshown |

"Held" speaks of these runs. The README's known issues still break the promises that they name.

## The first reproductions

[The 79](reproductions.md) were ported afresh as that page says, and given drawn seats. The ports were not run on the code that first showed the bugs.

| Which | Result |
|---|---|
| **L13** | **still fails** |
| **X1** | **fails as written**: under the attack, new honest clients were not ready within its 1 s, [as before](promise-check-5.md). Given 45 s they were ready in 3.4 s, and its check passes. But they got 3,744 appends a second of 5,000, and their median wait rose from 118 to 1,475 ms |
| L1, M4, one of S1's | pass. Each was first run before it had its port: L1 then failed on the new control ids, and the others could not be staged |
| S6 | passes. At first it could not be staged: on the saturated disk, the scrub did not find the second node's damage within 20 s |
| The other 73 | pass. M7 could be staged this time |
| F1 to F7, G2, G3, G8, as the lab's attacks | no harm. `retiree` (F5) **first reported that a new client could not append**. Its lookups were right, and the attack's two minutes had run out on the saturated disk. In memory it took 5 to 7 s, and did no harm in 13 runs |
| F8, F9, F11, G1, G3, G6, G7, as first written | no harm |
| F10 | its test stops at a refusal to seat the node, which is the fix. Its script shows no wrong answer |
| G5 | answered: in 0.2 s with a discarded body, and in 8.4 s from 150 entries back through a bucket that takes 80 ms |
| G4 | its bug does not show: after 3.6 million writers a restarted node rejoined. **The test still fails**, since it gives each system 120,000 writers, and 299,940 of them were told that they had expired. [The smaller share](../design/chunks-and-bounds.md) is a known issue |

## Not run

`thirty-minutes`, planted bugs, the `TestKnownBug` tests, lost renames, and faults of a bucket other than delay.
