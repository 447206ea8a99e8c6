# A search of the records of access reads digests

**The problem.** An acceptor read, hashed and checked every record for any patient, at 7 to 8 s a GiB, and fetched every archived object too. A thousand followers make 18 GB a month.
A search has two jobs: to find the patient's events, and to walk each chain for gaps. An index of keys does only the first, and a read names positions and no key.

| Option | Why not, or why |
|---|---|
| A table from key to batch, in Pebble | reasoned. It needs a second table of intervals for reads, a third for the chains, and a rule to keep all three in step with files that are dropped, inherited or rolled back |
| **A digest for each file and archived object** | chosen. It stands or falls alone, so there is no state of being half built |

A digest has the chain as spans (a sound file is one), each reader's positions in at most eight ranges, and a Bloom filter of the keys, which stays on the disk at 26 bits a key.
A search uses it only if it and the file's newer bytes have exactly the batches that the store knows the file to have. A file that may match is read, and compared by its hash.
Anything else is read as before, so a folder of `55d34d04` gives the same answers while its digests are made. Archived objects get theirs when they are read back, scrubbed or searched.
The archive's listing is kept between searches, and is made afresh if the search then lacks a batch that the acceptor knows of.

`BenchmarkSearch`, on four busy cores, with a warm cache: 1,000 scoped followers, and a patient with 20 entries and 20 lookups. Each figure is the mean of two searches, and every answer was compared.

| Stored | Reading all, two files at a time | With digests |
|---|--:|--:|
| 2,000 files of 1 MiB | 14.8 s | 0.15 s |
| 18,000 files, as in a month, but of 16 KiB | 4.7 s | 0.37 s |

**What it costs, and what is left.**

- The time still grows, by about 20 µs for each file or object. That is a second at about three months of a thousand followers. Merging old digests by series would end that.
- Digests of archived objects stop at `max_bytes`, which by default is about 130,000 objects. Later objects are fetched.
- Each file that does tell of the patient is read whole, so many followers that are not scoped make a search slow.
- A member that is silent still holds a search for 4 s, and the first search after a start lists the whole archive.
- A search no longer meets rot in the files that it skips. Its answer is right all the same. It sets off a slow reading of every file, at most once a day, which finds the rot.

**Followers record as much as before.** A steady one signs one batch a minute. By the format, most of that is the enrolment, hashes and signature, which only a new format would save.
A longer wait would save the same, but a node that loses its disk would then lose more of its records.
