# An audit that follows the log, and a page for a lawyer

An outsider could get evidence only with a right to write, read or operate. An audit ran once, on what the nodes chose to keep, and its verdict was keys and heights.

## Following

The options were weighed on paper, and only the last was built.

| Option | Why not |
|---|---|
| Run the whole audit again and again | Its cost grows with the log: 4.3 s for 502,010 blocks, which is 84 minutes of a busy log |
| Feed one long-lived `audit.Auditor`, and thin it | It holds every charter's statements, and a restart must read the whole copy again |
| Use the Go client | It shuns convicted nodes and other hospitals' replicas, and ends at a fork. An auditor wants just those nodes |
| Copy headers upwards from block 1 | A new watcher of an old log would compare no heads for hours, and would stop for good at a header that nodes have dropped |
| **Keep each verified head as a run of one block, and grow runs downwards by parent hashes** | |

In the last, a lagging node, a restart, an old log and a fork are one case. Two heads are of one history when their runs meet. They are a fork when the runs hold different blocks of one height.
Until then there are two runs, which is *undecided*. It does not matter whether the liar's branch comes first. The watcher decides only when to look: `audit` finds who lied, from the pages around the conflict.

Skip links could join two runs across headers that no node has. They were left out: the archive has those headers, and an auditor's copy should too.

A recovery that gives up blocks is what a plain audit calls a recovered fork. The watcher saves and tells it, and does not exit, or no restore could be followed.
It does not report a fork to the cluster. That would halt the log on an outsider's default, and the hook can hand over the proof.

## The page

The fork's position is where a block starts. In `altered-entry` that is 2, and the dose differs at 1852. So the page reads the sources' entries side by side, from one position before the fork.
A difference is *first* only if both sources gave every position since a block that they share. Two receipts show that in 3 of the lab's 12 forks. In 7 they differ, and the page does not say "first".
In the other 2 the readers kept no pair of receipts, and the page says what to add.

## Measured

Cores 24 to 26 of a machine with a load of 40 to 50 held the cluster, the load and the watcher. One run each.

| What | Result |
|---|---|
| `kestrel-lab age --acceptors 3 --charters 2000 --blocks 500000`, then `audit --follow` | whole in 55 s, with 50 s of processor; 92 to 111 MB throughout; 102 MB of headers |
| following `bench --rate 500` for 60 s, which made 245 blocks a second | 1.66 s of processor; 64 to 76 MB, as the four cached pages filled; nothing missing at any sample |
| that load's p99, for 20 s without the watcher and then three times with it | 21.5 ms; 28.5, 23.4 and 20.9 ms |
| 25 kills under that load, with `--interval 10ms` | one turn was undecided, for one block. A plain audit of the copy then joined all 25,018 blocks |
| `--report` on each `kestrel-lab fork --keep` | 20 to 30 ms |
| `--report` on two archives of 200,000 entries of 1 KB, which differ in the last | 1.55 s, 70 MB |
| `--report` on the copy of 502,010 blocks | 4.3 s, 211 MB |

Copying takes 100 µs a block, and checks one signature for each. A parent hash alone would prove the block committed, but a node could then send headers with false signatures, and the copy would convict nobody.
That is a hundred times the log's rate, so it is not spread over cores.

## Wrong guesses

- The first fake node certified any block with the first majority's keys. The watcher then named three liars where the attack had one, and was right: the fake had made them vote twice.
- Filling stopped at any new alarm, so as to tell it at once. After a recovery that left the turn undecided for no gain. It now stops only at an open fork.
- A node's unchanged answer was not judged again. One that stayed in the old era then seemed to agree with the new. Every answer is now judged again when an era begins.
