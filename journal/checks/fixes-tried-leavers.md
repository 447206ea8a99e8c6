# An independent check of four late fixes

A tester who did not write them tried these on real processes, as of `866fb72`. No entry was lost. One fix gave a wrong answer.

## [Waiting for a silent leaver](../bugs/archive/bug-gap-without-evidence.md)

Of three acceptors, one was killed and then replaced.

| The log | Replaced | Result |
|---|---|---|
| No gap | it and a live one | Released in 0.3 s |
| A written-off gap, whose evidence the nodes have | it and a live one | Released in 0.4 s |
| A gap whose evidence no node has | it alone | Released in 0.4 s, since the other two had already done without the evidence |
| The same | it and a live one | Neither is released until the dead one is waived. Before the fix it took 8 s |

The last is the fix's known cost. The status names `kestrel member waive` at once, and says "not healthy" after 30 s.
A second dead member could still be replaced meanwhile, and an append went through. The cluster was healthy 9 s after two hospitals had waived both.
Lookups at the newcomers timed out at first, in two runs of two. In the run that waited, they were answered about 40 s after the replacement. Before the fix they were answered after 8 s. The cause was not looked for.

## [Listing an entry once](../bugs/recovery/bug-pending-entries-not-listed.md)

The first case now lists its order once. No acknowledged entry was missing from the lists in any run.

**It kept the wrong one of two proposals.** A leader proposed an order at position 12, and died. The next acknowledged it at 8, and the writer's next order at 9. Then every node crashed, with that block pending.
The list had the second order at 9 and the first at 12, so a hospital that sent them again as listed would swap them. That happened in all five runs that left the block pending, and not without the dead leader's proposal.
The fix kept the highest position. A trial that kept the latest round's listed 8 and 9, in four runs of four.

## [Linking a folder that has only headers](../bugs/archive/bug-lost-segment-hid-earlier-entries.md)

The archive lost the segments around an earlier recovery. One folder ended there on the abandoned branch, and another had only the kept branch's headers.
The recovery named only the second for `--history`. Given both, the node copied nothing of the abandoned branch, and said so. Two nodes served true entries before and after the gap, and none inside it. This was run once.

A lead, not followed: the first folder seemed to hold blocks 610 to 689, from before the branches parted, yet the recovery said that no survivor had them.

## [Frames that wait for a connection](../bugs/consensus/bug-long-round-trips.md)

Three writers appended 10,500 entries while the leader was paused three times, for up to 4.5 s. A member was then replaced. Every entry was at its acknowledged position, once.
A second run also reset every connection during each pause, and cut the whole network for 2.5 s after it. It ended the same way.
Each node grew from about 75 MB to about 200 MB in both runs. That was not compared with the code before the fix.
Long round trips were not tried. By reading, each queue keeps its bound in bytes, and a failed try still drops stale frames.
