# A signature for each block, and a cap on blocks

**Problem.** Blame needs acceptors' signatures on everything committed, and a node should spend at most 0.15 of a core on them.
Figures are from one 32-core virtual machine whose host had other tenants.

**For each entry, or each block?** Both were built and run. `5c63b44` signs each entry, and `82e7709` removes that. In it the leader signs
each entry, each acceptor verifies that and signs a vote for it, and the leader verifies a majority's, all in parallel and with every core allowed.
That is the least that the design can cost: the signatures are not stored, and neither other acceptors nor clients check the votes.

These are three runs each, alternately, of `kestrel-lab swap --control --payload random` for 4 or 5 s, with the change applied to `8bb38c6`.

| A signature for | each block | each entry |
|---|---|---|
| Highest rate, thousands a second | 169, 245, 225 | 18, 20, 19 |
| … CPU-seconds a million | 92, 62, 68 | 1,349, 1,300, 1,327 |
| At 10,000/s: p50, ms | 7.4, 7.2, 7.3 | 53, 59, 42 |
| … p99, ms | 11, 11, 11 | 97, 115, 99 |
| … CPU-seconds a million | 1,077, 1,010, 957 | 1,966, 2,015, 2,014 |
| At 20,000/s: p99, ms | 11, 11, 12 | fell behind, at 14,000/s |

At their highest rate the nodes that signed each entry used 25 of the 32 cores, so 120,000/s would take about 160. The micro-benchmarks (20 µs to sign,
47 µs to verify) had predicted 580 CPU-seconds a million, under half of what it took; the difference was not profiled.

So each block is signed, with a Merkle tree over its entries. The price is a path in each receipt, and 0.12 of a core for hashing at 120,000/s.
The cost of signing does not follow the rate: the busiest node spent 0.21 of a core at 20,000/s, 0.18 at 120,000/s and 0.22 at the highest rate.

**The cap.** `blockEvery` was varied at 120,000/s, in one 4 s run each, on a noisy host. An earlier round was too noisy to use at all.

| A block every | CPU-seconds a million | p50, ms | p99, ms |
|---|---|---|---|
| 1 ms | 124 | 18 | 60 |
| 3 ms | 115 | 16 | 50 |
| 6 ms | 111 | 15 | 49 |

A tighter pace costs CPU and buys nothing. At 6 ms the signatures should meet their target, but that was not profiled, the differences
are within the noise, and by reasoning it adds 1.5 ms to the mean wait at moderate rates. So 3 ms stayed at first. [Later runs](../superseded/slowest-appends.md) moved it to 4.

**A wrong guess.** We expected signatures to be a main cost. They are a tenth of it, and system calls nearly three times that.
