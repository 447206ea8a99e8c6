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
- The cases that first showed [split packs](bug-split-packs-called-lost.md), [the old receipt](bug-old-receipt-stopped-the-lists.md) and [the stray page of keys](bug-survivor-without-a-snapshot.md) passed.
  The first and last ran at less load than before, and were not run at that load without their fixes.

## Not tried

A lying leader's pending block, a fork, a power cut, a bucket, self-healing with an archive, and full load.
