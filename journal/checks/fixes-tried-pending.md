# An independent check of the fixes for pending blocks, split packs and an idle archive

An independent tester read the fixes, and attacked them with real clusters of three to seven nodes, under light load. This page is as of those fixes, and before any that it led to.

## What broke

| | How it showed | Cause |
|---|---|---|
| 1 | `kestrel orphans` listed one order twice, as `uncertified` and as `orphaned`. A leader had proposed it and died, and the next had committed it at another position. To send both again would double it. New with the fix | Entries are told apart by leaf and position |
| 2 | A node that was started with no `node recover` held an acknowledged entry in a pending block. It did not halt, as the runbook says of a missed node. It joined the era and forgot the entry, and its folder then held "no orphans" | Only `node recover` saves pending blocks |
| 3 | With a pending block's outline rotten, or its segment lost, the folder held "no orphans", and the command exited 0. A lost body is named | The store drops an undecided block that it cannot read |
| 4 | On a trimmed log, an old folder with a stale pending block turned 20 fates from `orphaned` to `unknown`. New with the fix | The search starts at that block, and meets discarded entries |

Each was repeated, and passed with its trigger left out.

## What held

- Ten recoveries after every node was killed under load, two to a log, from one, two or five folders. Entries were of up to 300 kB. Some runs paused nodes first, or restarted one alone.
  Every acknowledged entry was in the log or listed. None that was listed to send again was in the log.
- `node recover` was killed at random moments, and ran out of room while it saved. A repeat mended it, and every node started with the new folder in place.
- The saved folder still gave its entry without its catalogs, its index or its charters. Given as a survivor or with `--history`, it did no harm.
- The archive of an idle log grew by a few objects after a replacement, refused requests, and a revocation with a node down. It then stood still, with no overlap between segments. A restore kept the revocation and the release.
- The cases that first showed [split packs](../bugs/recovery/bug-split-packs-called-lost.md), [the old receipt](../bugs/recovery/bug-old-receipt-stopped-the-lists.md) and [the stray page of keys](../bugs/recovery/bug-survivor-without-a-snapshot.md) passed.
  The first and last ran at less load than before, and were not run at that load without their fixes.

## Not tried

A lying leader's pending block, a fork, a power cut, a bucket, self-healing with an archive, and full load.

## A second check: a node that saves, and a certificate that survived

Another independent tester tried [the later fixes](../bugs/recovery/bug-pending-entries-not-listed.md#a-node-that-was-not-recovered) on real nodes, under light load. Nothing new broke.

- 25 recoveries followed a kill of every node, several to a log, from some or all folders. Some had slow disks, a dead leader, or an archive.
  In 5 the era kept pending blocks. In 6 a node that was not recovered saved its own. Every acknowledged entry was at its position or listed, and no audit named a node.
  A folder that a later era set aside still gave an earlier era's orphans again. That is older than these fixes.
- 20 images of a crash were taken with slow disks, during and after a replacement and an anchor. `dev restore` kept 2 to 11 blocks more than the program before the fix, and named every saved folder.
- Bytes were flipped, or files removed, in 350 copies of one crashed log. No recovery failed, or kept less than before the fix. `node recover` took each of the 264 plans that kept more.
- A node was killed, or refused room, at 20 points while it saved. A restart gave the same list each time. With a disk that was really full, it said why, and rejoined by itself once there was room.
- Each file of a saved folder was damaged or removed before the node saved again. The node always joined. A rotten body in that folder is not mended, and `orphans` names its block.
- A node that was not recovered, and came back over 3,000 blocks later to a log with a small retention, saved all its pending entries.

**The tests.** Each new test fails with its fix taken out, or with the condition that it guards. All passed 20 times, and 3 times with the race detector.
`TestANodeThatIsNotRecoveredSavesItsPendingEntries` is stricter than the expected failure that it replaces: a named gap no longer passes for the entries.
It sets up the saving itself, so only `TestNoCrashOnTheWayIntoAnEraLosesAPendingBlock` shows that a node does.

**Only reasoned.** A folder may end where a fork parts, with a certified pending block of the branch that an era gave up. A later recovery from only that folder would now be refused, even with `--back-to`. A copy without `kept` should do.

**Not tried.** A fork, a lying leader, a power cut, a bucket, and full load.
