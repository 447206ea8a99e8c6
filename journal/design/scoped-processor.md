# What a scoped node's processor does

## The problem

The target is a third of a full replica's processor time, at 120,000 entries a second with sixty hospitals. On separate machines a median scoped node took 0.89 to 0.98 cores, and a full replica 1.06 to 1.2.
The largest hospital's took 2.33. [The simulator](scoped-nodes.md#measured) had said 0.39 of a replica. It had fourteen askers, not sixty, and no kernel, no index and no saved runs.

The profiles showed the same work done many times. The largest origin spent 32% of its time hashing its own packs again for each asker.
A median node spent 11% judging blocks, 5% adding keys to maps, 6 to 8% parsing each summary three times, and about a quarter in HTTP/2, mostly for 600 calls of `Entries` a second each way.

## Each change alone

| Change | Measured by | Before | After |
|---|---|--:|--:|
| A node keeps 32 MB of packs that it has opened | µs for each further asker of a pack of 64 entries; `BenchmarkANewPackAskedForAgain` | 87 | 0.08 |
| Parsed summaries are shared, by their hash | µs for each further reader; the same | 7.4 | 0.05 |
| The sets have their own hash table, and a saved run has a Bloom filter in front of sorted prefixes | ns an entry; `BenchmarkABlockOfThePeak` | 844, 916, 962 | 588, 604, 635 |
| A block is judged once for the node's own hospital | the same, from the row above | 588, 604, 635 | 539, 576, 616 |
| The visit that granted a patient's last entry is remembered | the same, without the row above | 588, 604, 635 | 565, 566, 568 |
| The session table's rows are loaded for 32 runs together | cores in listing entries; the simulated peak, once | 0.053 | 0.041 |
| `Entries` goes by HTTP/1.1 | µs at both ends for a call of 2.5 KB, in bursts of 50 | 542, 557, 596 | 436, 455, 461 |
| | the same, for 12 KB | 642, 653, 662 | 465, 512, 516 |

Where there are three figures, old and new ran alternately. The sets' benchmark has its files in memory, so it understates the two changes that save reads.
The calls' figures include some 100 µs in which the test's server signs a certificate.

Two changes were not measured alone. A source that lags its asker now waits up to 60 ms for the last block, where it gave a part and was asked again.
And a waiting reader is woken once for a batch, where each origin's answer made it look for every entry again.

## Together

The simulated peak, for two seconds, once each. Its nodes share a process, so for this run each was made to parse every summary for itself.

| | Before | After |
|---|--:|--:|
| a scoped node's cores, the mean of fourteen | 0.42 | 0.33 |
| the full replica's, and what it spends as a source besides | 0.97 and 0.43 | 0.92 and 0.29 |
| the ratio, without the source's part | 0.43 | 0.36 |
| other hospitals' orders: median, p99 | 170, 243 ms | 168, 247 ms |

So **a third is not reached**, even in the simulator. Its acceptors gained nothing that could be told from noise.
Twelve scoped nodes as real processes, at 6,000 a second, filled four cores with either program and showed no difference. Every answer was right, and the p99 of delivery was 479, 500 and 514 ms before, and 467, 508 and 606 after.

What is left is mostly work that a full replica does too: the replicated state, the index, the sets, certificates, and its own hospital's appends and readers. The calls come on top, and grow with the number of hospitals.

## What it costs

The caches take up to 16 MB for summaries in any process that opens blocks, 32 MB for opened packs, and 15 MB for visits. The entries of a kept pack were checked against its root, and askers still check every path.
A call that is given up now ends its connection, so the next costs a handshake.

## Not done, and wrong guesses

- **Longer batches.** The calls would halve at 200 ms, but the p99 of delivery would grow by 100 ms, and has no room.
- **Asking a full replica for everything.** That is ten calls a second, but it moves the cost and all sixty hospitals' traffic to a node that need not exist.
- **One stream to each origin.** It should save much of what a call still costs. It needs a new call with limits of its own.
- **A lookup of an old entry still hashes its whole pack,** the first time. To avoid that, trees would have to be stored, which is a new format.
- **The index's compactions** were 4 to 7% of two profiles, both of the same eight seconds. By its settings one is due in about eighty, so it was left as it is.
- **Loading the sessions' rows together seemed to lose.** `BenchmarkListingThePeak` gave 367 to 396 ns before, and 384 to 415 after. Its table probably stays in the last cache. On separate machines the probe alone took 270 ns an entry, so the simulator's figure decided.
