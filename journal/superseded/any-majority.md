# Each pack goes to any majority, and not to every acceptor

**Problem.** In the first version every acceptor needed every byte before it could vote. At the peak that is 130 MB/s into a link of 180, so a
node that fell behind had 50 MB/s to catch up with. And it then asked for the same bytes a second time, by another way.
[The honest benchmark](../design/honest-benchmark.md) collapsed in five runs of five.

## The two designs

Both sign entries in packs, order the packs by hash, and have one way to fetch a missing body. Both were built and run.

1. **Every acceptor** (`7d6b4d8`, removed in `5653a3d`). A home sends each pack to all six others. An acceptor votes only for what is on its own disk.
2. **Any majority.** A home sends each pack to three others, which tell every acceptor. An acceptor may vote on the word of a majority of holders.

The runs were on 18 virtual machines in one site: nine of four cores for the acceptors and spares, with links capped at 180 MB/s, eight
hospitals, and an S3 archive. The load was 120,000 appends a second of random payloads from 10,000 writers for 50 s, with two replacements of two
acceptors each (`kestrel-lab rehearse`). No answer was wrong.

| Design | Runs | Median wait, ms | Worst second's p99 at each replacement, ms | Worst window | An acceptor sends, MB/s |
|---|---|---|---|---|---|
| every acceptor | 1 | 393 | 3,473 and 6,423 | 0.64 | 150 to 175 |
| any majority, at first | 2 | 51, 56 | 287 and 254; 276 and 204 | 0.84 to 0.92 | up to 160 |
| any majority, with a grace for the archive | 2 | 50, 48 | 201 and 173; 187 and 157 | 0.84 to 0.92 | 100 to 125, and the leader 45 |
| any majority, with no cap | 1 | 29 | 117 and 92 | 0.90 | |

The first design had one run and no tuning, and it lacked the old detours, which would have evened out its links somewhat. Tuning could not
have changed its sums: six copies of 130 MB/s over six homes is 130 MB/s out of each, and feeding the replicas adds 22.

| | Every acceptor | Any majority |
|---|---|---|
| Into an acceptor at the peak (reasoned) | 130 MB/s | about 87, and the leader next to none |
| To vote again after a pause, a node needs | every byte that it missed | the outlines: 450 ms after a pause of 2.5 s, measured |
| Copies when an append is acknowledged | a majority, and soon seven | a majority, until the archive or the others have it |
| Code | about fifty lines fewer | a choice of holders, and one more rule of safety |

We kept the second, for its slack. Its cost is durability in the seconds after a commit: four disks hold a pack, where seven would.
With no archive every acceptor gathers every byte after all, only later. So **a capped cluster with no archive has little slack at the peak**: on one
machine its worst seconds were 1.3 to 5 s.

## Word of a holder is not signed

Narwhal and Autobahn collect signatures from holders into a certificate for each batch. We reasoned that we need not, and did not build it.
Each holder tells each voter directly, over a connection that already says who it is. That saves a hop, and 4 signatures and 28 checks for each pack.
A corrupt holder can say that it holds what it does not, with or without a signature, so a pack is then on three disks and not four.

The simulator has a planted bug for each half of the rule: saying "held" before the sync, and claiming a body for which there is only an outline.

## Wrong guesses

- **"A spare copy goes only to a prompt holder, so spare copies limit themselves."** They do not. When the host took 30% of the processors'
  time, each holder was prompt now and then, and there were 1 to 1.5 spare copies for each pack. They are now rationed to a tenth.
- **"After a replacement, acceptors should copy the last round's packs at once."** With an archive that is about to take those packs, three acceptors
  sent 160 MB/s for nothing, just when the newcomers were cold. They now give the archive a moment first: the third row above.
- **"Newcomers will take their share of packs at once."** Makers had dialled them while they were spares, been refused, and doubled their backoff each time.
  For 5 s after a switch four homes carried everything. Loopback had hidden this.
