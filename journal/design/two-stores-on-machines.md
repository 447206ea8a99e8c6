# Does the peak last with two stores, on separate machines?

## The question

Release `55d34d04` stopped after 70 s of 120,000 appends a second on 75 machines: its one store sent eight times the log, uploads starved, and four disks filled.
On one machine the new design sends about twice the log, at 10,000 a second. One machine cannot carry the peak beside two stores and nine disks, so it leaves this open:

**With two stores on machines of their own, does the log take 120,000 appends a second for ten minutes, while two acceptors are replaced every 20 s, with nothing unacknowledged or wrong, and with level disks?**

Sixteen hospitals are enough for that, since the stores' work depends on the log's rate and not on who writes.

## The runs

Each is `kestrel-lab rehearse`, planned with `--scoped --replace-every 20s --restart-every 0 --link 300MiB --expire 40s`, on 32 machines in seven sites 3 to 30 ms apart, with CUBIC.
Nine seats, two stores and the two busiest hospitals had eight cores. Five full replicas and fourteen hospitals had three or four. With sixteen hospitals the busiest sends 30% of the appends.
Every run is here, in order. The first three shared one set of machines, whose hosts took up to four of a machine's cores. On the second set they took up to 1.1.

| Build | Length | Appends | Median, ms | Worst second's p99, ms | Releases, s | Greatest lag, s | Stores in; out, MB/s |
|---|--:|---|--:|---|---|--:|--:|
| `2d9c2832` | 120 s | **246,872 unacknowledged, and 2,503 counted wrong** | | 27,000 at the busiest hospital; 397 to 639 at the others | 3.4 to 10.3 | 13.9 | 311; 315 |
| `213126b2` | 100 s | all acknowledged, none wrong | 98 | 1,016, 297, 1,475, 5,702, 11,731 | 2.7 to 9.8 | 12.1 | 311; 310 |
| `0a5b7b2`, one store | 100 s | all acknowledged | 80 | 561, 391, 721, 709, 395 | 2.7 to 4.6 | 3.9 | 147; 294 |
| `89f84c48` | 600 s | all 72 million acknowledged, none wrong | 55 | 156 at the median replacement, and 1,565 at the worst | 1.7 to 4.1 | 4.4 | 295; 402 |

In the first run the busiest hospital lost 3.9 of its eight cores, and fell behind. Its unacknowledged appends that landed would explain the count of wrong ones, but that was not shown.
In the second, three seats lost three to four cores each. `0a5b7b2` lost less on some machines, so these runs do not say whether the new code is worse on starved hosts.

## The answer

The peak lasts. In the ten minutes, with thirty replacements, the cluster ended healthy, and no fresh read of 9,600 was stale.

- The worst seconds were 360, 156, 395, 118, 148, 285, 157, 436, 1,278, 232, 169, 143, 147, 224, 130, 121, 135, 113, 137, 199, 297, 202, 127, 293, 101, 119, 144, 136, 1,565 and 157 ms. Eight miss the target of 250.
  Two of the smaller hospitals had seconds of 1.5 and 1.8 s, while the busiest had none over 305 ms. The cause was not traced.
- Three seats' disks were sampled, and stayed between 1.6 and 1.7 GB. A seat gets a new node every 90 s or so. Replicas and hospitals, which stay, grew by 0.1 GB a minute once their retention was full, to 2.7 GB.
  That is about the size of the index of keys, which is bounded only at 46 hours. On one machine the index took 16 bytes an entry, which is 0.115 GB a minute of the peak.
- **The stores sent 2.9 bytes for each byte of the log, where the target is 2.5.** Checks took 292 MB/s, later readings 22, and listings 88. In the short runs listings took 4 to 6, so they grow with the log's age. [The cause](../bugs/scopes/bug-sweep-fetched-what-retention-dropped.md) was in the scoped nodes.

The first run also showed two faults, which are fixed: an object that expired during a listing was called lost, and the first acceptors' probes could make a store seem to ignore conditions.

## On one machine

At 10,000 a second for 60 s, with full retentions and one replacement, the stores sent 2.2 bytes for each. The lag at the end was 2.0 s, and the release took 1.8 s.
With each store's link capped at 29 MB/s, which is 2.5 times the log, those were 2.2 bytes, 2.2 s and 3.0 s.

The scrub's floor on a busy log was halved to 256 KiB/s, and acceptors now begin it in turn. At the 3 MB/s of the simulated stories it had put the count between 2.5 and 2.7.
The story `wiped-and-added` once had a lag of 13.4 s in the store that was whole, where earlier runs had 8.3. It restarts every uploader while a store is filled, so its bound was loosened to the 30 s of health. It is 10 again, now that [the filling begins slowly](uploads-to-each-store.md#a-refill-under-that-cap).
