# Thirty minutes on one machine

`outside/run 602 thirty-minutes` ran once, at `7db2580`, on four cores of a machine that was otherwise overloaded. It had five acceptors, two replicas, a folder as the archive, and a retention of 15 s.
The load was 400 appends a second, with 15 replacements, 15 anchors and 30 kills.

**No answer was wrong, and all 740,202 acknowledged appends were read back. The run failed: promise 55 was broken.**

From the fifth minute on, HL7 messages waited for minutes, and only 693 were taken in all. By then each patient had about 14 archived messages, and the scenario kills the bridge every few seconds.
That looks like [the long-stay bug](../bugs/hl7/bug-hl7-long-stay.md), which was fixed after this run. But a bridge that is killed forgets what it has read, so the fix may not help here. The cause was not shown, and the whole run was not repeated.

`outside/growth.py` watched the three nodes that ran throughout. Memory and descriptors are means, and the disk is at the end of each stretch.

| Minutes | Memory, MiB | Descriptors | Disk, MiB | Worst lag, blocks |
|---|---|---|---|--:|
| 6 to 12 | 360, 373, 326 | 155, 152, 72 | 421, 420, 422 | 13 |
| 12 to 18 | 393, 390, 346 | 167, 162, 77 | 435, 435, 436 | 24 |
| 18 to 24 | 405, 404, 353 | 165, 167, 75 | 444, 445, 446 | 12 |
| 24 to 30 | 425, 429, 375 | 177, 180, 82 | 466, 478, 460 | 18 |

The lag is the acceptors' alone, and did not grow. **Memory rose by about 3 MiB a minute, and descriptors by about one, and neither was shown to level off.** The disk must grow, with the evidence and the index.

## The HL7 waits again

The first eight minutes were run again, once, at `77c051c`, which has that fix. They had two cores of an overloaded machine. No answer was wrong, and promise 55 was broken again.
After two minutes the HL7 waits rose to 5 s and then 11 s. The last five messages each waited 47 to 113 s, though their patients had only four to eight earlier ones. All were taken in the end.
The scenario lets a bridge live for 4 to 12 s. The bridges logged three `AR`, each because the patient's earlier entries were not all read in time.

That fits a bridge that is killed before its lookup ends. `TestKnownBugABridgeThatKeepsRestartingHoldsAnOrderUp` shows that fault, with a slow index in place of starved nodes.
Why so few entries took so long to read was not shown. Other clients' calls timed out often too, and no run was made with a bridge that stays up.

## The whole run again, with profiles

`outside/run 604 thirty-minutes` ran on the same code as those eight minutes, at a load average of about 200 on 32 cores. There were 743,136 appends and 15 changes of members.
**No answer was wrong. 29 promises held, and 55 was broken again:** of 1,202 HL7 messages, six waited over 45 s, and one 323 s. The median was 0.3 s.

A profile of the bridge's replica, during a lookup, had 82% of its time in fetching archived segments, most of that on their signatures. One entry costs the check of its whole segment, unless that is still cached.
So a patient whose messages lie in many segments takes seconds of processor time, even from a folder. A bridge that lives on pays that once. [A node now checks each segment only once](../bugs/archive/bug-lookups-verify-segments-again.md).

| Minutes | Memory, MiB | Descriptors | Disk, MiB | Worst lag, blocks |
|---|---|---|---|--:|
| 6 to 12 | 341, 336, 316 | 146, 144, 64 | 424, 424, 426 | 5 |
| 12 to 18 | 362, 366, 329 | 165, 159, 75 | 437, 436, 438 | 23 |
| 18 to 24 | 388, 391, 347 | 149, 143, 63 | 455, 455, 457 | 6 |
| 24 to 30 | 403, 389, 373 | 151, 144, 65 | 472, 471, 474 | 7 |

Descriptors, goroutines and lag did not grow. Memory rose as before. Between the tenth minute and the last, the live heaps grew by 12, 6 and 35 MB, and resident memory is a multiple of that.
The one part that grew on all three nodes was the window of recent keys, by 8 to 12 MB. It is bounded at 1.2 million keys, which this load takes 50 minutes to reach. The table of recent packs, also bounded, grew on one.
So the profiles show no leak.

## Eighty minutes, until the window was full

The same load and faults then ran for eighty minutes, with seed 606, at `386c6f9`. That is before a node came to remember the segments that it has verified. The machine's load average was often 200 to 500.
There were 1,976,166 appends, 40 replacements, 40 anchors and 80 kills. **No answer was wrong, and every acknowledged append was read back. 28 promises held, and 55 was broken again:** HL7 messages waited over 45 s, and only 1,170 were taken in all.

| Minutes | Memory, MiB | Descriptors | Disk, MiB | Worst lag, blocks |
|---|---|---|---|--:|
| 10 to 20 | 383, 386, 346 | 159, 154, 69 | 442, 442, 444 | 7 |
| 30 to 40 | 436, 444, 394 | 158, 153, 70 | 498, 500, 504 | 5 |
| 50 to 60 | 481, 480, 430 | 155, 151, 66 | 540, 541, 548 | 5 |
| 60 to 70 | 495, 495, 432 | 164, 160, 76 | 568, 569, 570 | 14 |
| 70 to 80 | 485, 493, 427 | 153, 146, 68 | 586, 586, 588 | 5 |

**Memory stopped rising after about an hour**, as the window of keys foretold. The disk grows by 2.4 MiB a minute, with the evidence and the index.
No whole run has been made since the fix to archived lookups, so promise 55 has not been seen to hold in this scenario.
