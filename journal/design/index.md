# The index of keys

**The problem.** Two hospitals that each read a patient's record and then appended gave 41 of 100 patients two anticoagulants. A condition cures that, but it needs
a read of one patient, which scanned the log: 5 s for 25 s of the peak. And acceptors remember only ten seconds of keys, while a doctor takes minutes.
[The guide](../../docs/use/conditions.md) says what was built.

## Choices

All of these were reasoned about, and only the chosen one was measured.

| Question | Chosen | Not chosen |
|---|---|---|
| How does it survive a power loss? | No write-ahead log. The covered range goes in the same batch as the rows, so any flush is a true, older index, and the Kestrel log has the rest | A synced log: a second sync on a disk that votes wait for |
| How is it fed? | It reads committed outlines, five times a second or when a lookup waits. Following, catching up and rebuilding are one path | A queue from the consensus loop: saves parsing each summary again, but needs a bound, and a second path for when that is reached |
| Where does a rebuild begin? | At the head, and downward, at a fifth of a core unless a lookup waits | At the start: on an old log, marks from this morning would work last |
| What does a half-built index answer? | It waits 3 s, and then gives a retryable error. `complete_from` rises only where waiting cannot help | A short answer with an honest `complete_from`: people would overlook it just when a disk was lost |
| Retention | Rows begin with their stretch of 268 million positions. One range deletion drops a stretch, and old stretches are never rewritten. A lookup seeks in each, 75 at the default | Rows by key alone: one seek, but expiry rewrites everything |
| Which marks does the node move? | Only those over 262,144 positions old. The peak's conditions then cost no read at all | All: a Pebble read before each signature. Fault runs do this, since their logs are short |
| Who keeps one? | Replicas; acceptors only if there are none, or once asked | Every node: a quarter of a core on each acceptor, for nothing |
| Whose word is it that nothing is left out? | The own hospital's node, or two others' | A proof: an authenticated map in every block, which every voter would have to update at the peak |

A lookup's mark is the client's own verified head, and the node only fills in the entries below it. So a fresh lookup is proved fresh, and its pages may come from different nodes.

## Figures, with one Pebble record for each entry

The index alone, with two million keys, on one 32-core machine that was busy with other work
(20 million entries were fed in each case). Every 50 lookups, the database is opened again and its files are dropped
from the page cache. The disk is a virtual one, whose host may have cached them.

| Entries | Bytes each | Cores to feed 120,000 a second | Positions found | Cold lookup, median | p99 |
|---|---|---|---|---|---|
| 20 million | 22 | 0.27 | 9 | 0.7 ms | 6.5 ms |
| 500 million | 20 | 0.29 | 250 | 2.2 ms | 5.7 ms |

In the second row, the first 480 million were written as files that are already compacted, and only the last 20 million were fed. So it understates the CPU of a full stretch.
Neither row counts reading the outlines, or reading the entries that were found.

The whole cluster: `kestrel-lab swap --rate 120000 --duration 15s --payload random --replicas 8`, on one 32-core machine whose host was busy with other tenants.
The first two runs, which met cold memory, are left out: their worst seconds were 11.8 s with no index and 3.1 s with one. No run had a wrong answer.

| | Worst second's p99, ms | Median, ms | Nodes' CPU, seconds a million |
|---|---|---|---|
| no index (built without) | 516, 1,868 | 123, 95 | 154, 167 |
| eight indexes | 324, 590 | 98, 112 | 170, 175 |
| and `--conditional`, with 30% of all appends refused | 918, 582, 428 | 198, 126, 134 | 166, 169, 168 |

- An index was 0.1 to 0.2 s behind its own node at the median, and 0.6 s at most, sampled about seven times a second at one replica.
- The difference in CPU is about 0.2 of a core for each replica, which is no more than the spread between runs.
- **These runs cannot show that conditions cost under a tenth.** The worst second varies threefold between like runs, and the median was higher with conditions in all three.
  CPU did not rise, but a refused entry costs readers and indexes less. [A quiet machine](#on-a-quiet-machine-with-buckets) did later.

In six fault runs of 60 s with `--races 12`, three hospitals ran 12,502 races through 132 faults. No race had two winners, each of 25,899 refusals had its cause, and none of 14,683 lookups
was short. Each of four planted bugs was caught on its first seed.

On a live cluster, a mark 1.36 million positions old passed at the hospital's own node, lost there to an entry of the same age, and was too old at another hospital's node.

## Making it cheap

On a four-core node that followed 120,000 keyed entries a second, a profile gave the index 0.34 of a core, half of it in compaction.
Pebble's cost is mostly by the record, and each record was rewritten about seven times. So the cure was fewer records, not fewer rewrites.

The latest ten seconds of rows now wait in a plain buffer, which lookups read too. They are then saved as one record for each of 65,536 buckets, of about 18 rows.
A lookup reads its whole bucket, 80 KB in a full stretch. A crowded bucket is saved by key, so neither a busy key nor chosen collisions make that long.
Hashes are kept whole, and the coverage still goes in the same batch as the rows. `rows.go` has the format.

`go test ./internal/index -run Measure -v -timeout 20m -fed 500000000` feeds every entry, lets compaction finish after each run, and counts CPU time.
It leaves out reading outlines and parsing summaries, which the profile put at about 0.015 of a core. The machine was very busy, so CPU times are fair and waits are not.

| | Entries, millions | Cores, mean | Cores, worst 280 s | Times each byte is written | Most CPU for one run |
|---|--:|--:|--:|--:|--:|
| a record for each entry | 60 | 0.24 | | | |
| **buckets** | 20 | 0.03 | | | |
| **buckets** | 268, a full stretch | 0.05 | 0.067 | 6.8 | 2.2 s |
| **buckets** | 500 | 0.053 | 0.068 | 7.4 | 2.7 s |
| twice the files in level 0, base level of 256 MB | 268 | 0.045 | 0.061 | 5.2 | |
| twice the files in level 0, base of 512 MB, levels five times apart | 268 | 0.045 | 0.064 | 5.3 | |
| twice the files in level 0, stretches of a quarter the size | 268 | 0.039 | 0.050 | 4.4 | |
| half the files in level 0, base of 64 MB | 235 | 0.059 | 0.072 | 8.4 | 2.1 s |
| a quarter of the files, base of 32 MB, levels six times apart | 268 | 0.060 | 0.073 | 8.9 | 2.2 s |

The three cheaper settings save 0.01 of a core at most, and give a lookup more files to read: medians of 2.8, 3.5 and 7.5 ms against 2.1, though under unlike load.
Smaller stretches would also mean 300 seeks at the default retention. The last two settings were meant to shorten the bursts, and did not.
Blocks that grow from 8 to 64 KB with the level raised the reads of a lookup among 20 million from 4.3 to 7.6.

| Cold lookups | Reads | KB read | Median, ms | p99, ms |
|---|--:|--:|---|---|
| 20 million, a record for each entry | 6.7 | 21 | 0.9, 1.0 | 7.3, 7.0 |
| 20 million, buckets | 4.3 | 65 | 0.8, 0.7 | 4.3, 4.4 |
| 500 million, a record for each entry, written ready compacted | 19 | 51 | 1.8, 2.0, 1.6 | 6.4, 9.2, 6.7 |
| 500 million, buckets, all fed | 24 | 327 | 2.8, 3.4, 2.6 | 8.0, 12.2, 8.8 |

The last two rows ran side by side, at a load average over 100. While two other runs were writing to the disk, their p99s were 14 to 15 and 17 to 19 ms.
Later, with no other run writing, they were 4.5 to 5.0 and 4.9 to 6.0 ms. **So among 500 million, a lookup is up to a half slower, and a busy disk takes its p99 past 10 ms, as it did before.**
Blocks of 64 KB, in place of 32, read half as much again for about the same waits.

Lower rates make smaller runs, so a row costs more: 24 bytes and 0.02 of a core at 20,000 a second, and 34 bytes and 0.01 at 1,000.
One of two such runs at 20,000 had a p99 of 122 ms, during other writes, and the other 3 ms. With only 1,000 keys, the peak takes 3 bytes a row and 0.015 of a core.

Only reasoned about: ingesting sorted files spares the memtable, but leaves compaction by the record, which alone was over the goal. Shorter hashes would make answers only probably right.

**It is cheaper, but not even.** Compaction still comes as about two seconds of one core, at intervals. Its effect on appends was not measured.

## On a quiet machine, with buckets

[performance.md](../superseded/earlier-figures.md#conditions-lookups-and-hl7) has the runs, at `56c8fb8`. They settle what the first ones could not.

- Conditions on half of the peak add 6% to the median wait, and 1 to 3% to the nodes' CPU. The worst second is no worse at the median, though like runs differ by half or more.
- A real replica's index takes 0.045 of a core, by its profile, and is at most 0.33 s behind. That lag includes the replica's own.
- A whole lookup of ten entries takes 9 ms even when warm, so finding the positions is the small part. The rest, reading and proving ten entries, was not profiled.
- NATS answers a race in half the time. Among two million subjects its lookups are six times slower at the median, and among 5,000 they are quicker.

`kestrel-lab chaos --seed 1 --seeds 10 --races 8 --duration 60s` ran at `f7e159f`, on a busy machine with 32 cores. Three hospitals ran **23,013 races through 219 faults**.
No race had two winners, each of 47,615 refusals had its cause, and none of 27,118 lookups was short.
Seeds 11 to 16, at `f0912ee`, added 13,987 races through 156 faults, with no violation. There each of the four planted bugs broke its own rule and no other.

## What went wrong

- **The index was first put in `index/`, which the block store already used.** Both worked side by side, and 11,118 races passed. A rebuild then deleted the store's files too.
  The fault runs took that for one more damaged disk, and healed it. The test of the last resort, where every node rebuilds at once, did not heal. It is `keys/` now.
- **Pebble ends the process** when it cannot write its manifest, or meets a bad checksum. A derived index must not cost a vote, so those calls end only the index.
- **Adding the index weakened a fault test.** Bit flips pick a file at random, and the index's files drew harm away from the log's. They now get a flip of their own.
- **Porcupine gave up** on some runs with twelve races at once. The guess was many fresh lookups waiting out one fault, so they are now left to the checker's direct rule.
  That was not the whole cause: one such run in two still gave up. Three runs with the default of two races did not.

## Not known

- Conditions were not measured at the peak on separate machines.
- In a bucket crowded by many keys, a record has one row, and should cost what it did before buckets. That was not measured.
- Nothing was measured beyond two stretches. Reasoning says that the default retention makes a cold lookup read some 75 buckets in place of two, so tens of milliseconds unless it gives `from`.
- The index writes to the real file system, so a fault run's full disks do not reach it, and its power cuts only damage it. The package's own tests cover both.

## The rules in full, which the manual shortens

### The index ([conditions.md](../../docs/use/conditions.md))

There is nothing to set up. A replica always keeps an index. So does each acceptor of a cluster with no replicas, and any node once it has been asked.
The Go client asks an acceptor too, so give acceptors room for one.

- It is a [Pebble](../../docs/use/https:/github.com/cockroachdb/pebble) database in `keys/` in the data folder, fed from the summaries of committed blocks. No append waits for it.
- The disk has at least the latest `index.retain_entries` entries, by default 20 billion, at about 20 bytes each at the peak and 37 at low rates. That is besides `retain_bytes`. [Older rows are in the stores](../../docs/use/conditions.md#old-stretches).
- The log commits to it, so a row that comes from another node or from a store is checked before it is used.
- A power loss undoes at most its last ten seconds, which it reads again. If it is lost or damaged, or a recovery begins a new era, the node builds it again, newest entries first.
- It holds hashes of keys, from which a patient's id can be guessed. Protect it as you do the log.
- It notes where every sixteenth entry of each writer is, so that an old resend is found in a few reads.

Acceptors judge a condition against the latest 1.2 million keys, which is ten seconds of the peak. For an older mark, your hospital's node moves the mark
forward over positions where its index has no such key, or names the entry that it finds there. So a mark from days ago works at your own node, as long as its disk has the rows since then.
Elsewhere, or while the index is being built, such a mark is refused as too old, and `Update` simply reads again. A corrupt node can make its own hospital's conditions pass or fail.
