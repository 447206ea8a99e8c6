# Backfill, custody and the archive

Figures are from one 32-core virtual machine, shared with other work, at a load average of 30 to 70.

## How fast to backfill

A newcomer's copying must not hurt the live log, on machines whose speed we do not know.

- A fixed rate: too slow on a good machine and too fast on a poor one, and one more setting. Reasoned only.
- Rest as long as the last step took, and stand aside while the live journal has a backlog. Chosen. With every core busy and
  the log at about 100,000 appends a second, it slowed itself to 40 MB/s. The hole does not grow, so any rate finishes. Its
  effect on the p99 could not be told from the other work on the machine, and is still to be measured.

That was later measured on a quiet 32-core machine, with two newcomers, at 120,000 orders a second. Three runs each:

| A newcomer | Copies, thousands of entries a second | Worst second's p99 meanwhile, ms |
|---|---|---|
| rests as long as it worked | 52, 55, 52 | 29, 27, 26 |
| does not rest | 109, 103, 109 | 26, 36, 31 |
| fetches four pieces at once, as replicas did | 208, 223, 216 | 37, 33, 26 |

A plain replacement releases its leavers without the newcomers' copies, so speed buys nothing there, and the newcomer rests. After faults the release may wait for them, and once took
over a minute. So a newcomer stops resting when a leaver has waited 3 s. Several pieces at once would ask more of its link than the live log does, which one machine cannot show, and were left to replicas.

It goes downward because each block names its parent, and because a rising `KeepFrom` then meets it half way.

A wrong guess: that bytes would be the limit. With one entry a block, fifty replacements in a row overran two minutes, and each
newcomer spent seconds on the signatures of 30,000 headers. The hashes prove the headers without them, but a peer could then
pass off evidence that convicts no one. They are now checked on up to four cores; the story then took 85 s, at a lower load.

## Whom to ask

A dead leaver is the common case, and a timeout long enough for a slow link would stall each step. So the next peer is asked
after 250 ms while the first is still listened to, and a silent or lying peer goes to the back for 10 s. Reasoned only.

## Who uploads

- All seven: seven times the traffic, and no coordination.
- The leader: it has the least to spare.
- Fixed ranges of heights, so that a name needs no listing: a volume could be anything from kilobytes to a gigabyte, and a
  quiet log would never fill one.
- Volumes cut by size and named by their heights, uploaded by turns. Chosen. Two uploaders at once cost only duplicates.
  At 60,000 appends a second, through a replacement, the archive held 1.55 GB for 1.44 million entries, and a disk with a
  256 MiB retention levelled off at 325 MiB.

Every acceptor reads each volume back, which costs seven downloads. Taking the uploader's word would let one node lose data for good.

Empty blocks do not make a volume due. Raising `KeepFrom` makes one, so an idle log would otherwise archive for ever.

## Still open

- Evidence is 286 bytes a block on every acceptor, against 145 in the auditor's bundle, and a newcomer copies all of it. After
  some years only the archive should hold the old pages.
- The archive is not scrubbed.
