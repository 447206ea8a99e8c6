# The index of keys

**The problem.** Two hospitals that each read a patient's record and then appended gave 41 of 100 patients two anticoagulants. A condition cures that, but it needs
a read of one patient, which scanned the log: 5 s for 25 s of the peak. And acceptors remember only ten seconds of keys, while a doctor takes minutes.
[The guide](../docs/conditions.md) says what was built.

## Choices

All of these were reasoned about, and only the chosen one was measured.

| Question | Chosen | Not chosen |
|---|---|---|
| How does it survive a power loss? | No write-ahead log. The covered range goes in the same batch as the rows, so any flush is a true, older index, and the Kestrel log has the rest | A synced log: a second sync on a disk that votes wait for |
| How is it fed? | It reads committed outlines, five times a second or when a lookup waits. Following, catching up and rebuilding are one path | A queue from the consensus loop: saves parsing each summary again, but needs a bound, and a second path for when that is reached |
| Where does a rebuild begin? | At the head, and downward, at a fifth of a core unless a lookup waits | At the start: on an old log, marks from this morning would work last |
| What does a half-built index answer? | It waits 3 s, and then gives a retryable error. `complete_from` rises only where waiting cannot help | A short answer with an honest `complete_from`: people would overlook it just when a disk was lost |
| Retention | Rows begin with their stretch of 268 million positions. One range deletion drops a stretch, and old stretches are never rewritten. A lookup seeks once in each, 75 at the default | Rows by key alone: one seek, but expiry rewrites everything |
| Which marks does the node move? | Only those over 262,144 positions old. The peak's conditions then cost no read at all | All: a Pebble read before each signature. Fault runs do this, since their logs are short |
| Who keeps one? | Replicas; acceptors only if there are none, or once asked | Every node: a quarter of a core on each acceptor, for nothing |
| Whose word is it that nothing is left out? | The own hospital's node, or two others' | A proof: an authenticated map in every block, which every voter would have to update at the peak |

A lookup's mark is the client's own verified head, and the node only fills in the entries below it. So a fresh lookup is proved fresh, and its pages may come from different nodes.

## Figures

The index alone, with two million keys, on one 32-core machine that was busy with other work
(`go test ./internal/storage/index -run Measure -v -fed 20000000`, and `-old 480000000`). Every 50 lookups, the database is opened again and its files are dropped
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
  CPU did not rise, but a refused entry costs readers and indexes less. It needs a quiet machine.

In six fault runs of 60 s with `--races 12`, three hospitals ran 12,502 races through 132 faults. No race had two winners, each of 25,899 refusals had its cause, and none of 14,683 lookups
was short. Each of four planted bugs was caught on its first seed.

On a live cluster, a mark 1.36 million positions old passed at the hospital's own node, lost there to an entry of the same age, and was too old at another hospital's node.


## What went wrong

- **The index was first put in `index/`, which the block store already used.** Both worked side by side, and 11,118 races passed. A rebuild then deleted the store's files too.
  The fault runs took that for one more damaged disk, and healed it. The test of the last resort, where every node rebuilds at once, did not heal. It is `keys/` now.
- **Pebble ends the process** when it cannot write its manifest, or meets a bad checksum. A derived index must not cost a vote, so those calls end only the index.
- **Adding the index weakened a fault test.** Bit flips pick a file at random, and the index's files drew harm away from the log's. They now get a flip of their own.
- **Porcupine gave up** on some runs with twelve races at once. The guess was many fresh lookups waiting out one fault, so they are now left to the checker's direct rule.
  That was not the whole cause: one such run in two still gave up. Three runs with the default of two races did not.

## Not known

- The comparison with NATS's lookup by subject was not made.
- Nothing was measured beyond two stretches. Reasoning says that the default retention makes a cold lookup some 75 seeks in place of two, so tens of milliseconds unless it gives `from`.
- The index writes to the real file system, so a fault run's full disks do not reach it, and its power cuts only damage it. The package's own tests cover both.
