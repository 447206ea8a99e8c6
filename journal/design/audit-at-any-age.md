# Audits, anchors and restores at any age

**The problem.** An audit read every source whole, and held about 1.3 KB a block: 3.8 GB at three million blocks, which is under four hours at the peak.
Yet charters and [one header](audit-undecided-without-headers.md) attribute any fork of which a reader has a commit.

## What an audit reads

| Option | Result |
|---|---|
| With a receipt, read only what it needs | Rejected as the default. An honest receipt beside an archive would hide a fork inside that archive, which was found before. It is `--quick` |
| Read whole only below some size, or for some seconds | Rejected. The same command would find a fork one day and miss it the next |
| The lineage first, then the header | Rejected. With 16,000 charters that took 47 s, against 0.4 s. A receipt carries the charter of its own round |
| **The header, then the lineage and descents, then everything. Stop once a liar is named** | Chosen. Only a guilty verdict is cut short, and it says so |

## Reading everything in bounded memory

We reasoned about auditing in windows of heights, and about keeping one hash a tile. Windows need a rule for whatever crosses them, and the hashes of eleven years are ten million.
Instead the auditor forgets the inside of each certified run. Anything that differs from the inside is no ancestor of the run's top, so it is left over, and the same fetch by height settles it.
Where two long branches part is then found by bisection. Each seat's highest vote in a round is kept, since a promise that hides any vote of that round hides the highest too.
Below 131,072 blocks nothing is forgotten. The tests compare an auditor that holds 40 blocks with one that holds all, on every offence.

One thing is given up. A seat is not named if it voted on both branches only more than 131,072 blocks after they parted, and not at their ends. The fork and its leader are.

**Wrong guesses.** Fetching only the certified height of a receipt named the liar, but put the fork 800 blocks late when the receipt's commit was long. Every given height is now fetched.
Reading the archive's three kinds side by side let a failure of the outlines end the evidence too. A failure now ends only its own kind.

## Figures

One run each, with a folder archive in memory, on three cores that builds and tests were using too. So the times are rough. Three acceptors were each replaced twice, and every data folder was erased.

| Blocks | 30,000 | 300,000 | 3,000,000 |
|---|--:|--:|--:|
| a fork in one round, from one receipt: before | 4.0 s, 83 MiB | 4.2 s, 424 MiB | 54 s, 3,805 MiB |
| the same, now | 0.9 s, 64 MiB | 0.4 s, 60 MiB | 0.4 s, 64 MiB |
| an honest receipt, `--quick` | 3.0 s, 63 MiB | 0.8 s, 75 MiB | 2.1 s, 77 MiB |
| the whole archive | 4.1 s, 106 MiB | 4.8 s, 325 MiB | 96 s, 355 MiB |
| `dev restore`, `dev up` and one append | 19 s | 61 s | 62 s |

With 16,000 charters and seven acceptors, the fork took 0.4 s and 78 MiB (before: 70 s and 437 MiB), `--quick` 47 s and 413 MiB, and the whole archive 26 s and 452 MiB.
A restore of its thirteen nodes in one process took 199 s to the first append, and 2.5 GB. So what still grows is the lineage.

## A long lineage

With 40,000 charters of seven acceptors, in a folder archive on a disk. One run each, on three cores of a busy machine.

| `--quick` | Seconds |
|---|--:|
| as it was: the archive's reader verified the line, and then the auditor did, each on one core | 126 |
| only the auditor verifies it, and the signatures of 32 charters at a time on every core | 60, 67 |
| and a bulk read of charters syncs nothing | 34, and 883 MiB |

The first two changes were not timed apart. We had guessed that signatures were all of it. But a folder archive syncs each object that it reads, and each folder above it, for the sake of those who vouch for it.
The checks themselves are still made in turn: the cores only fill the cache of good signatures just ahead of them, so no rule is written twice. Nodes do not use this, since a peer's charters must not take every core.

A restore of seven nodes in one process, from that archive alone, took 204 s to the first append and 2.6 GB, while tests shared the cores. A minute of it is the search for rot. It was not run at this size before.

## Restores

Most of those times is the search for rot among old blocks, which stops after a minute. Three things had no bound. They were found by reading, and their gains were not timed.

| What grew | Now |
|---|---|
| each charter cost two round trips in turn: by arithmetic, 21 minutes for 16,000 at 40 ms | `charters/` is read 32 at a time, and the line is followed in memory |
| every snapshot was listed: 1.3 million in eleven years at the peak | only the recent ones, unless none of them will do |
| a folder without the header of block 1 was set aside and copied, which would now be every folder | it is kept if it has nothing below its first header, and that is not above `EvidenceFrom` |

A restore also kept the custody record's checks. Those are dated by height, so they looked fresh however long the log had been down. A recovery now clears them.

After the largest restore, a read of position 0 took 2 to 12 s, and once passed its timeout of 10 s. Nine nodes on three cores were rebuilding their indexes from the archive.

## Anchors

The root key is kept off the network except while it is needed. So the usual way is a daily systemd timer, whose process holds the key for a moment. `--every` is for registrars without systemd.
Nodes cannot sign anchors themselves, since an anchor can vouch for any charter. The units were not run under systemd.
