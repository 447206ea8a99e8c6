# Batches are not compressed

**Problem.** Seven copies of 240,000 KB a second are 1.7 GB/s, about the limit of one shared disk. Orders are JSON, and would shrink.

**Compression was not built**, so how far past the disk's limit it would go is not measured. This is what the choice rests on.
The codecs' figures are micro-benchmarks on one core of a 32-core virtual machine, with 128 KiB of synthetic orders, which are not the load generator's.
The last column is arithmetic: one node packs each batch, and six must unpack it to hash its entries.

| Option | Ratio | Packs, MB/s | Unpacks, MB/s | CPU-seconds added to a million |
|---|---|---|---|---|
| None | 1 | | | 0 |
| S2 | 2.6 | 848 | 2,043 | 4 |
| Zstandard, fastest | 4.0 | 271 | 1,410 | 8 |

Smaller batches would pack less well. Incompressible payloads would pay for the attempt and gain nothing; that was not measured.

**Why not.** The disk was not shown to be the limit. With the data in memory the cluster took 212,000/s, against 219,000/s on disk
(one run each, on a noisy host). And blocks are made from parts of batches, so smaller files would need a second packing on every node, or a new format.
A decompressor is also one more decoder of hostile input, and packing several writers' entries together lets sizes tell of their contents.

**When to look again.** Between sites, where a gateway sends each batch six times and links are the limit, a ratio of 2.6 to 4 is probably worth all that.
