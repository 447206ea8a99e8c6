# One machine: huge pages, a reader's link, and what is still missed

[performance.md](../superseded/earlier-figures.md#on-one-machine) has the final figures. These are the trials before them.
All are measured on a quiet 32-core virtual machine (AMD EPYC), alternately, at 120,000 random appends a second. Runs took 6 to 8 s, and times are in milliseconds.
"Links" is `--link 300 --replicas 8 --archive s3`.

## Huge pages, and eight goroutines at once

Together they gained only 3% on four-core machines. These are medians of six runs. The highest rate's took 4 s.

| | As it is | No huge pages | Replicas run 4 at once | Nodes run 32 at once |
|---|--:|--:|--:|--:|
| Loopback: CPU-seconds a million | 105 | 119 | | |
| Links: CPU-seconds a million | 186 | 190 | 182 | |
| Links: median wait | 39 | 46 | 38 | |
| Highest rate, thousands a second | 240 | 231 | | 233 |
| … its CPU-seconds a million | 67 | 74 | | 68 |

**Huge pages stay.** They save a tenth of the processor time on loopback. The trial took them from the load generator too, which may explain the wait on links.
Eight goroutines cost the highest rate nothing that we could see. For replicas, eight are no better than four here.

## The whole-log reader was seconds behind

We suspected the client's checking, and the replica's reads from its disk. Timers showed that the replica spent 9 s sending, and 1 s reading and encoding.
Its link was full. It sent the log to the reader and a full share to its cell, since the rota counts what a replica writes and not what it serves.

| Three runs each | The reader's lag | That replica's MB/s out | Worst second's p99 |
|---|---|--:|---|
| BBR | 2,137, 2,473, 2,617 | 291 | 122, 113, 107 |
| CUBIC | 1,701, 2,109, 1,940 | 293 | 124, 134, 103 |
| BBR, and `forward_none` there | 390, 369, 315 | 196 | 111, 233, 120 |
| CUBIC, and `forward_none` there | 302, 164, 188 | 200 | 154, 147, 101 |
| No cap on the links | 328, 190, 192 | | 152, 79, 54 |

**The setting is the answer**, where a hospital's readers share its node's link. A rota that followed the readers would be a controller, and was not built.
The caps themselves add about 10 ms to the median wait. The replicas' uplinks are three quarters full, so we believe that copies queue behind carried bodies.

## The rest

- **A reader waited 2 s for its own node, even if that was frozen.** Now it leaves a silent one. With `--pause-other` its lag fell from 2,189 to 449.
- **Packs every 3 ms, not 6,** left the median at 19 ms and cost 6% more processor time. Dropped.
- **`--slow-other` ran on simulated disks,** whose own cost hid the fault's. It now slows a real one.
- **Twice the backlog for a slow disk, and twice the bytes for each sync.** The reader's lag was 85, 76 and 56, against 1,069, 50 and 40.
  We dropped it, since it raises a node's memory and the worst second did not move. But those runs were too short: at 12 s the lag is always over a second. It deserves another trial.
