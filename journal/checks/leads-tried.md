# Six suspicions, tried on the real system

Earlier checks left six suspicions unreproduced. An independent tester tried each at fea9d02, with the unchanged program and a process for each node.
Five led to six bugs, which are open, each with a `TestKnownBug…`. One is not settled.

| Suspicion | What was done | Result | Control |
|---|---|---|---|
| Stale nodes say "done" | Of five acceptors, two were cut off while a member was leaving. It was released, and later given its roles again. The same `member replace` then reached those two and one other, while they caught up at 20 KB/s | **Shown**, 2 of 2: exit 0 and "You may switch off", of a serving acceptor. The request is in no block. A run with less to copy, at 100 KB/s, was refused | With every node in reach, the replacement was made |
| The same, with no change under way | `cancel`, `replace` and `revoke`, with the two still cut off | Not shown: each exited 75 | |
| A paged read ends early | A gateway-only node lost all acceptors but one that lagged, after a fresh first page | **Shown**, 2 of 2: `end` fell from 30 to 5, and the read ended with 10 entries | All 30 came with every page fresh, or with no lag |
| A crash repeats two HL7 messages | The cursor's write was delayed by 15 s, and the bridge was killed as a retry arrived | **Shown**, 2 of 2 | With no delay, one |
| A trimmed log's only survivor has a bad `snapshot` | One bit was flipped, or the file removed | **Shown** with no archive given, on two clusters: "the survivors hold no committed block", even with `--declare-lost`, though about 900 entries were on the disk. With the archive the stated position was true | With the file, the plan ends at the last entry |
| The era after such a recovery | `node recover` on the survivor with no `snapshot`, with an archive or beside a sound survivor | **Shown**, 3 of 3: it says that the node stands at position 2000, and the node starts at block 0. No append was answered in 90 s. The vouch that the status advises ended that, in the one run that tried it | With the file, an append took 1 s |
| No node has its `snapshot` | All three started without it | With a folder as the archive, not shown: an append took 5.5 s. With entries discarded, no append in 50 s | |
| The status blames a spare | Three of five acceptors were paused for 60 s, while the status was polled | **Shown**, 2 of 2: each advised shutting out an idle spare | With no pause, nothing |
| Leftover packs stall a key | Up to six outages in a row, each with 44 MB from one key, whose acceptor and writers then died | **Not settled.** Nothing stalled, but the quota was probably never reached: an outage let in 27 to 45 MB, and most of that was listed afterwards | |

## Causes

- **"Done".** A request carries the second highest height that its operator heard, here a stale one. A node that sees the named member leaving takes the request for watching that change, and reports the old release as it catches up.
- **The page.** A gateway checks `end` only for a fresh request, and remembers none that it has given.
- **The repeat.** The lock that keeps retries out is given up before the cursor is saved.
- **"No committed block".** A replay starts only from a snapshot or from genesis, and the error does not name the missing file.
- **The era.** A plan writes its snapshot only together with the checkpoint's block, and skips both if the folder has that block.
- **The spare.** Messages are charged when they are read, and only 250 may come at once.

Not tried: a bucket as the archive, a real power cut at the bridge, `waive` and `upgrade` at stale nodes, and leftovers made of many small packs.
