# Shorter waits

An append passed the leader twice, a commit was synced twice, and the lead could go to a near acceptor whose votes were late. Prototypes on [the test beds](test-beds.md) had shown which cures paid.

## Each change by itself

The virtual bed, four seeds, in ms. Noisy is `replace -noise 40 -sync 4ms`. The hard case adds `-cold 100ms -late 60ms`.

| | Median: calm | noisy |
|---|--:|--:|
| none | 43.6 | 77.6 |
| votes to every acceptor | 43.7 | 77.9 |
| and the nearest acceptor's proof | 36.9 | 70.6 |

| The hard case | Window: median, worst | Worst second: median, worst | Median afterwards |
|---|---|---|--:|
| none | 0.861, 0.797 | 267, 353 | 172 |
| the prompt successor | 0.922, 0.881 | 208, 252 | 123 |
| all | 0.924, 0.916 | 193, 218 | 113 |

On real processes at 470 entries a second, one run each, votes to all took the seven acceptors from 2.55 cores to 2.65. The watcher's cost was not measured.

The virtual bed keeps no commits, so it cannot show the single sync. The prototype gained 2.3 ms on real processes, and that was not measured again.

## Departures from the prototypes

- A vote is checked only once a majority's are here, with the block. If the leader's certificate comes first, none is checked.
- A packer has a watcher only if that is 2 ms nearer than the leader, so a cluster in one room sends no second proofs.
- A watcher never offers the pack, and its word that a pack has expired does not count. It could otherwise have had packs signed twice.

Our first watcher passed its tests and gained nothing: the pack stream copies a request field by field, and left the new one out. Only the bed showed that.

## Late votes for a ghost

The attack `ghost-unanimous` must now lose the honest votes. Its first cut lasted under a second, so the votes were only late, and in half of the runs no election then succeeded.
The acceptors had held the liar's longer branch without voting for it. The late votes committed the ghost, and every promise named a tip that could be no base.
The liar was convicted and nothing forked, but the log stood still. By reading, a liar can do the same in version 6 with a late certificate. It has [since been fixed](../bugs/consensus/bug-longer-rival-branch.md).

## Fresh reads

At 300 entries a second, a fresh read at a replica took 95 ms, and 176 at p99. It waited for a block that was asked for only every 80 ms.
At every 40 ms it takes 66 and 123. At 1, 50 and 1,000 a second, p99 is 57, 77 and 115. A replica of a quiet log now checks up to twice as many certificates.
Hurrying only for a waiting reader would need a message to each parent above it.
