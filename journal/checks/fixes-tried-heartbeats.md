# A check of the stretched heartbeats, and of four late fixes

An independent tester read the five changes to heartbeats, slow leaders and stranded acceptors, and the four fixes of dc30f01. The runs were few and short, with a process for each node, on a busy machine.

## What broke

| Fix | What happened | Control | Cause |
|---|---|---|---|
| A slow leader makes way though it cannot hear every follower | Of five acceptors two were dead, and the leader's link to a third was 1.5 s late each way. The fourth, near to both, was a leaver whose newcomer was down. Nothing committed for 60 s and 66 s, in 2 runs of 2, and appends waited 70 s (promise 43) | With that rule taken out, the longest wait was 15.5 s. With no leaver, 5.3 s | The dead count as quicker, so the leader steps down on the word of one node, which may not lead. It is elected again, slowly, and steps down again |
| A repeated command must be in the log | One operator's `replace n4=n5` waited for n5, while another repeated `replace n2=n4` to watch it. The first was refused, since "the roles of n4 have changed", in 2 of 2. Asking again worked | With the fix taken out, it was done | The repeat counts as a decision on the newcomer |

With no leaver or suspect counted as quicker, the longest wait in the first case was 16.5 s, in one run. By reading, a near node that is unfit would cause the same stall.
Also by reading: a `waive` that finds nothing to do need not be in the log, so nodes that are behind could call it done for an earlier departure.

## What held

- **Thin links.** Five acceptors each took in 45,000 bytes a second, and the leader was killed. No append waited over 4.3 s.
- **A survivor's snapshot** was removed, or damaged, or had a damaged chunk, or was removed with the archive's too. Each time the new era answered in under a second, and every entry was read back.
- **Repeated commands** reported a change that was under way, and one that was finished.
- **The false release** did not come again, in 2 runs of its case. In the one that was followed, the request was committed and the seats changed. Both were ended while the command still waited for the two throttled nodes, 52 s into a `--timeout` of 20 s in that one: probably each change in its words counts as progress.
- **Searches that are still going**, by a virtual clock. Eight at once took up to 34 s at 80 ms a request, against 92 s before. At 400 ms they took 37 to 115 s, against 20 to 106 s.

## The tests

Each of the last three passes, and fails with its fix taken out. So does the new test of stale segments.

| Test | Verdict |
|---|---|
| `TestNodesJoinALogWhoseStateIsLargerThanAFrame` | As strict as at d66f0af, by reading. The size, the workload and the time limit are the same, and the size is still checked after the kill. It no longer requires the newcomer to have written its state when the replacement ends, which is not promised |
| `TestANodeThatCatchesUpTakesNoOldReleaseForANewOne` | Stricter: it allows no stage past "submitted", and requires a refusal |
| `TestNoRetryBeginsWhileTheCursorIsBeingSaved` | The same condition, but by the real clock. A machine that starves the retry for 500 ms could let it pass without the fix. It cannot fail falsely in that way |
| `TestARecoveryGivesItsSnapshotToASurvivorThatHasLostIt` | As strict: the same case and the same check |

## Not tried

A lying node, the stranded acceptor's report and the HL7 cursor were only read. The archive's change was not tried on real nodes.
