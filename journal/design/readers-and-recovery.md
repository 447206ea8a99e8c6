# Readers, recovery and a replica's cost, target by target

**The problem.** These targets had not been shown since the data path changed. Each now has a command.

Real processes ran on one 32-core virtual machine that was shared with other work, at load averages of 35 to 95. So their times err high. They are single runs unless a range is given.
`swap` and `scale` are commands of `kestrel-lab`. "Site" stands for `--payload random --replicas 8 --archive s3`, with `--excuse-reader` wherever there is a `--link`.
A story is told on [the virtual clock](scarce-machines.md) by `go test ./internal/lab/sim/whole -v -long -run TestStories/NAME`.
Four stories miss a target in some runs or in all, and are told by `-missed -run TestKnownBugSomeStoriesMissATarget/NAME`. Any other miss fails them. They keep the bounds of their first drafts.

| Target | Command | Figure | |
|---|---|---|---|
| A reader stays within 3 s through a replacement and the failure of its source | `swap --rate 120000 --duration 10s --link 300 --payload random`, and with `--source kill` or `pause`; story `lost-sources` | 1.0, 1.3 and 1.1 s; at most 0.95 s in ten runs | met |
| It leaves a silent source within 0.5 s | story `lost-sources`, which waits for entries from another node | it leaves after 0.3 s; entries came after 0.29 to 0.46 s in nine runs, and 0.60 in one | **missed** in one run of ten |
| A minute behind, with 50 ms for each request to the archive, it catches up at four fifths of its spare link | at its replica: `swap --rate 40000 --duration 85s --link 150 --retain 256MiB --archive-delay 50ms --late-reader 60s`, site | it read 65 MB/s, where about 80 were spare | met, barely |
| … with no replica | story `late-reader` | it gains on the log with 50% of its spare link, and 47 to 66% in four earlier runs; before the changes below, 18% | **missed** |
| Appends keep 95% of their rate through a replacement, however many read at an acceptor | `swap --rate 30000 --duration 16s --link 100 --readers 1024`, site | 99.8% from the readers' start; but the worst window was 0.86, against 0.94 with no readers | met over the run, **missed** in the worst second |
| A fresh read's p99 at a replica is under 200 ms through a replacement | `swap --rate 1000 --duration 6s --replicas 8` | 90 to 94 ms in three runs | met |
| A filtered read and a lookup fetch only their packs | story `filtered-read`; `go test ./internal/archive -run OnlyTheirPacks` | 0.8 to 0.9 bytes from the archive for each returned, the rest being on the disk; exactly the one pack | met, with the exceptions below |
| No hospital waits over 1 s when an acceptor falls silent | stories `silent-leader` and `silent-holder`; `swap --rate 120000 --duration 10s --link 300 --replicas 8 --excuse-reader --payload random --pause-other` | 0.45 and 0.13 s on three seeds; 0.60 s | met |
| After a loss of quorum, the backlog of thousands of writers drains at the best rate | `swap --rate 25000 --duration 24s --link 100 --writers 6000 --stall 3s --stall-leader`, site; against `--rate 0 --control` | about 57,000 a second, against 53,000 to 58,000 | met |
| … on links that one pack fills for 0.2 s | story `lost-quorum` | about 4 MB/s against 6.6; the backlog outlasts 20 s | **missed** |
| A newcomer copies at the background rate, and the peak is unharmed | `swap --rate 120000 --duration 60s --retain 2GiB --time-copy`, site; story `restock` | 15 s to fill 2 GiB; seconds' p99 of 25 to 93 ms meanwhile, and 23 to 148 before; the story's newcomer takes the whole rate, and before took 31% | met at 2 GiB; **20 GB was not tried** |
| The status says truly how long that takes | the same two | within 5.6 s of the truth, in steps of 10 s; the story allows a quarter more than the rounding, and had 0.16 to 0.63 | roughly; the story **fails** most runs |
| With an archive, a leaver is released within 10 s | every `swap` above with a site and a replacement; story `replacement` | 0.5 to 1.6 s, and 3.0 on an overloaded machine; 0.9 to 2.0 s in the stories | met |
| A replica costs 3% of a core at 1,000 appends a second | `scale --nodes 25 --rate 1000 --duration 12s --control --via n1 --watch n1` | 9.0% | **missed** |
| … and 1% when idle | the same | 0.9 and 1.0% | marginal |

A filter fetches more than its packs in three cases. A replica's follower waits for whole blocks, which the replica fetches anyway.
A page of which most is wanted brings its whole segment. A fresh filtered read at another hospital's node takes every entry, so that none can be left out.

Two rows use thin links and low rates, because the shared machine could not carry more. At 120,000 a second the worst window was 0.80 with the readers, and 0.65 without.
At 60,000 a second and a load average over 100, waits were still over 200 ms when the run ended, 7 s after the stall.
The writers in the stall did not resend, since a client resends only when it changes node.

## What was found, and fixed

- **A page on its way looked like silence.** The client asked for HTTP/2 frames of 1 MiB, and sees no byte of a frame until all have come. In `filtered-read` it left a sound node in about one run of seven.
  With frames of 64 KiB it did so in none of 14. We first blamed the size of the client's reads, and bounding those changed nothing.
- **A read at an acceptor guessed who held each pack.** The block names the holders, but the read passed on only a part of the block. It also asked a holder that had just fallen silent, and entries then came after up to 1.0 s.
  It now uses the names, and prefers a holder that has answered its last ping. The reader's timeout fell from 0.4 s to 0.3.
- **A late reader had each segment fetched up to four times.** It took chunks of 1 to 4 MB from four nodes, and each node fetched whole segments.
  A chunk is now an eighth of what is left, up to 32 MiB. A node reads ahead from the first segment, and takes no bodies past the read's end.
- **The status gave no time for history that was already archived, and called a sound newcomer stuck after 30 s.** A newcomer lacks the whole log until its disk is full, so a count of blocks says little.
  The time is now that to the nearest of three limits: the blocks, `retain_bytes` and `retain_age`. It cannot foresee that the peers' copies will end, and the archive be slower.
- **Copying took a third of the background rate.** A block was charged 32 KiB for its evidence, as much again for its outline, and then for its bodies. One from the archive was charged with all its neighbours.
  Now each is charged once, evidence has a pace of its own, and six lots are fetched at once.

## What is still missed, and why

**The drain on full links.** Two rules act on a pack's age. The leader passes a pack by after `overtakeFor`, so its writers' later entries are signed and sent again.
The packer sends its whole window again after `StallAfter`. In `lost-quorum` the packers signed about 10 MB/s, acceptors took in 70 to 78, and 2 to 5 were committed. These are two seeds, in MB/s:

| | A sound log | After the outage |
|---|---|---|
| as it is | 5.7 to 6.6 | about 4 |
| `overtakeFor` of 3 s | 9.0, 8.3 | 5.8, 5.0 |
| `StallAfter` of 1.5 s | 7.0, 7.9 | 5.5, 5.1 |
| both | 11.0, 11.2 | 8.3, 7.7 |

On real processes with links of 100 MB/s, both together changed nothing: 60 and 55 thousand a second, against 53 and 58. So the fault needs thin links, and neither constant was changed.
In these trials the story also reported receipts with too few copies. Its judge searches only the last 16 MiB that a disk has synced. With 160 MiB it found a majority for every one.

`eecc71bc` tried a cure, with both constants as they were. The leader waits 2 s for a missing pack if that has been offered, since its packer is then still placing it.
A node's packer adds to `StallAfter` the time that the copies of its packs take on its link. A client that signs for itself knows no rate, and adds nothing.

| Bytes that acceptors take in for each committed, over the calm's | In the first 4 s | To the backlog's end | which took |
|---|--:|--:|--:|
| neither | 1.99, 2.04 | 1.96 to 2.08 | 7.4 s |
| the packer's wait | 1.75 to 2.12 | | |
| the leader's wait | 1.31 to 2.26 | | |
| **both** | 1.05 to 1.62 | 1.03 to 1.26 | 4.2 to 5.4 s |
| both, and the leader waits 4 s | 1.17 to 1.51 | | |
| both, and no holder stands in behind a backlog of over a second | 1.04 to 1.58 | 0.98 to 1.20 | 4.5 to 6.4 s |

With both, no pack expired in two traced runs. What is left is the stand-ins, which have their budget.
**It was taken out again.** Over the test's own 4 s it meets the bound of 1.4 only in some runs, and a wait of 2 s at the leader has not been measured against a death at the peak, where no append may wait 1 s.

**The late reader with no replica** loses its first 4 s to cold segments and to waiting for its own node. Its four chunks then end together, and the next four begin cold.
Reads of the archive are also not counted against a node's link, and they filled the acceptors' downlinks. Appends still waited at most 0.12 s.

**A replica** pays by the block, and there are up to 250 a second. In a profile, the leader's signatures took a fifth, certificates a tenth, and the runtime's sleeping and waking over a quarter.
The signatures alone are nearly 3% of a core. Only fewer blocks, or a replica that checks none but the certified one, could meet the target. Neither was tried.

## A story that was replaced

The first `filtered-read` counted all that an acceptor took in, less an allowance for outlines. It gave 1.6 and 1.2 against a bound of 1.25.
An acceptor also reads back from the archive what it is about to drop, and the count included that. The story now reads at a replica, and counts the bodies that the bucket sends it, with the same bound and no allowance.
