# A signature for each block, and a cap on blocks

**Problem.** Blame needs acceptors' signatures on everything committed, and a node should spend at most 0.15 of a core on them.
Figures are from one 32-core virtual machine whose host had other tenants.

**For each entry, or each block?** In a micro-benchmark Ed25519 took 20 µs to sign and 47 µs to verify, and SHA-256 0.75 µs for 1 KiB.

| Option | A node's cost at 120,000/s | How known |
|---|---|---|
| Each entry: sign one vote, verify four | 208 µs an entry, so 25 cores | arithmetic; **not built** |
| Each block, with a Merkle tree over its entries | 0.11 to 0.18 of a core, and 0.12 for hashing | profiles of seven acceptors |

The first cannot fit on a hospital's machine, so only the second was built. Its price is a Merkle path in each receipt.
Its cost does not follow the rate: the busiest node spent 0.21 of a core at 20,000/s, 0.18 at 120,000/s and 0.22 at the highest rate.

**The cap.** `blockEvery` was varied at 120,000/s, in one 4 s run each, on a noisy host. An earlier round was too noisy to use at all.

| A block every | CPU-seconds a million | p50, ms | p99, ms |
|---|---|---|---|
| 1 ms | 124 | 18 | 60 |
| 3 ms | 115 | 16 | 50 |
| 6 ms | 111 | 15 | 49 |

A tighter pace costs CPU and buys nothing. At 6 ms the signatures should meet their target, but that was not profiled, the differences
are within the noise, and by reasoning it adds 1.5 ms to the mean wait at moderate rates. So 3 ms stays, and the target is missed.

**A wrong guess.** We expected signatures to be a main cost. They are a tenth of it, and system calls nearly three times that.
