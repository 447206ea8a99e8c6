# The usual run on one machine

## The problem

Changes were judged by a run of 12 s with no archive and seven packers. It passed a release that stopped for good after 70 s on separate machines, since no node ever dropped anything.
Its worst second was the test disk's, which slows after 7 GB of new blocks. And on a shared machine no wait can gate a change.

## The choices

| Question | Chosen | Rejected |
|---|---|---|
| How to have sixty packers and scoped hospitals | eight scoped nodes, and 52 clients that pack for themselves or at an acceptor | sixty scoped nodes: at 6 µs each for every append of the log, the peak would take 44 cores |
| How to avoid new blocks | preallocated files, and a note if they run out | a small retention alone, which a lagging archive overrides; memory, which has no syncs |
| How to fill the retentions | a first load at the same rate | one as fast as it goes, which would begin the run with the archive behind |
| Where to count bytes | the kernel's count for each process, less the log's files | wrapping the sockets, which would turn off the peers' raw reads and writes |
| Where to count syncs and signatures | in the node, as metrics | a build tag, so that the measured program would not be the shipped one |

## The counts do depend on the machine

The first guess was that they would not. These are the seats' counts for an append, at 2,000 a second with two scoped hospitals, on a machine whose load was over 100 on 32 cores.

| Median wait, ms | Blocks followed | Packs | Syncs | Signed | Checked | Allocations |
|--:|--:|--:|--:|--:|--:|--:|
| 48 | 0.37 | 0.065 | 1.04 | 0.52 | 2.06 | 389 |
| 66 | 0.33 | 0.058 | 0.94 | 0.46 | 1.74 | 351 |
| 70 | 0.31 | 0.055 | 0.88 | 0.43 | 1.68 | 348 |
| 77 | 0.30 | 0.054 | 0.84 | 0.38 | 1.65 | 336 |
| 120 | 0.21 | 0.039 | 0.64 | 0.29 | 1.18 | 280 |
| 144 | 0.20 | 0.034 | 0.65 | 0.30 | 1.08 | 268 |

A starved cluster batches more, and looks cheaper. The counts follow the blocks and packs closely, so the test's bounds have a part for each append and a part for each of those.
In four runs of the test the counts were 35 to 58% of their bounds, while syncs for an append went from 2.1 to 2.8. So it catches a doubling, and no less. A fifth run, on one core of that machine, could not carry its load.
The test does not bound the number of packs and blocks, so a loss of batching shows only in a comparison of two runs.

The run itself has been tried at up to 6,000 appends a second, and not yet at the peak.
