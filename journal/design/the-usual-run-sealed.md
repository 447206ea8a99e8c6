# The usual run, with the archive sealed

## The question

Sealing is on by default for a new consortium, and no run of the peak had it: every rehearsal on machines left out `--sealed`. Does it, with all else since `40da104a`, cost the main job anything?

## The runs

`kestrel-lab swap --usual --json`, in memory, on 32 cores of an AMD EPYC with nothing else running. `5d6f6595` also had `--sealed`. The builds took turns, and every run is here, in order.
All 3.6 million appends of each were acknowledged and checked, and none was wrong.

| Build | Median, ms | Worst second's p99, ms | Worst window | Nodes' µs an append | Bytes in, an append | The host kept it waiting, core-s |
|---|--:|--:|--:|--:|--:|--:|
| `40da104a` | 375 | 3,752 | 0.48 | 196 | 14,947 | 43 |
| `5d6f6595` | 5,308 | 10,093 | 0.24 | 172 | 11,299 | 387 |
| `40da104a` | 395 | 5,243 | 0.15 | 169 | 15,038 | 71 |
| `5d6f6595` | 57 | 279 | 0.83 | 174 | 11,217 | 14 |
| `40da104a` | 150 | 1,212 | 0.69 | 179 | 14,428 | 57 |
| `5d6f6595` | 121 | 1,343 | 0.59 | 171 | 11,243 | 89 |

## What it shows

- The processor's time is no higher with sealing. That does not isolate sealing, since the charts became cheaper in the same span.
- The nodes read a quarter fewer bytes, nearly all at the scoped nodes. The charts' files are no longer written twice, which probably explains it.
- **Every run misses the targets** of 250 ms, 0.90 and 90 µs. The run nearly fills the machine, so the new build's waits follow what the host takes. Its worst run is the worst of the six.

## The stalls, traced

The same run was watched second by second: the machine's idle, stolen and waiting time, and each process's processor. The builds were `15d5b7dc` for the first six rows, and `6ab796d5` for the rest.
Every append was acknowledged and right. After the first run, the machine's memory was touched once, since a virtual machine is slow at a page's first use.

| Run | Stolen, % | Idle, % | Median, ms | Worst second, ms | Window | Nodes' cores | µs an append |
|---|--:|--:|--:|--:|--:|--:|--:|
| untouched memory | 7.7 | 6 | 590 | 4,686 | 0.22 | 20.6 | 192 |
| as it is | 14.1 | 7 | 247 | 2,490 | 0.33 | 18.6 | 163 |
| … | 4.4 | 9 | 102 | 606 | 0.77 | 20.0 | 172 |
| `--light` | 20.1 | 8 | 2,736 | 7,176 | 0.49 | 17.5 | 178 |
| … | 2.7 | 11 | 89 | 412 | 0.82 | 20.1 | 172 |
| … on the disk | 2.5 | 22 | 2,425 | 7,602 | 0 | 17.5 | 237 |
| as it is | 0.5 | 6 | 55 | 322 | 0.81 | 21.6 | 184 |
| … | 0.4 | 6 | 53 | 324 | 0.85 | 21.5 | 185 |
| … | 3.2 | 9 | 93 | 582 | 0.80 | 20.4 | 175 |
| `--rate 90000` | 0.9 | 11 | 35 | 210 | 0.88 | 20.7 | 237 |
| `--rate 60000` | 0.5 | 18 | 25 | 78 | 0.94 | 19.5 | 334 |
| … with `--light` | 0.1 | 20 | 24 | 117 | 0.94 | 19.0 | 325 |
| `--scoped 0` | 0.0 | 19 | 25 | 86 | 0.93 | 18.0 | 153 |

- **The long waits are a queue for the processors, and no stall.** In memory the longest gap was under 200 ms in every run, and some task waited for a processor about 80% of the time.
  The load and its checker take 7 cores and the stores 1, which leaves the nodes 24. The worst second rises with theft: 0.3 s with none, 0.6 at 3 to 4%, 2.5 at 14% and 7 at 20%.
- **Half the rate takes nine tenths of the processor.** Most work goes by packs and blocks, which come as often as their timers allow, and grow only when answers are slow. For an append, 0.63 signatures are checked at 60,000 a second, and 0.24 at the peak.
  So µs for an append mostly says how starved the nodes were: held to two cores each, the seats of the last row took 112.
- **Light nodes move the cost.** The hospitals take 1.7 cores fewer, and the seats, which are the only sources in this run, 1.8 more.
- **The run on the disk did stall,** for 1.8 s and five seconds before the replacement, while tasks waited for the disk over 90% of the time. Six seats used up their blank files in that run, so it was probably [the disk's limit on new blocks](the-usual-run.md).
  The backlog then took over 15 s to drain, and the nodes read 25 KB for an append in place of 11. Which reads those were was not traced.

No one thing is large. These are cores, from eight seconds of the third row:

| | Signatures | SHA | AES | Disk | Sockets | Heap | Wake-ups | Copies | Index, charts | Consensus | Rest |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| nine seats | 1.9 | 2.4 | 0.7 | 0.3 | 1.4 | 2.0 | 0.7 | 0.7 | 0.5 | 0.9 | 3.1 |
| eight scoped nodes | 0.4 | 0.6 | 0.3 | 0.3 | 0.4 | 0.7 | 0.4 | 0.4 | 0.9 | 0.5 | 1.1 |

### Fewer packs did not mend it

The guess was that a longer step between small packs would free several cores. Three values took turns, twice:

| Step | Stolen, % | Median, ms | Worst second, ms | Window | µs an append |
|---|---|---|---|---|---|
| 6 ms, as it is | 0.4, 3.2 | 53, 93 | 324, 582 | 0.85, 0.80 | 185, 175 |
| 15 ms | 5.7, 4.5 | 83, 89 | 532, 598 | 0.81, 0.68 | 171, 172 |
| 30 ms | 13.4, 3.4 | 197, 54 | 2,048, 248 | 0.50, 0.86 | 160, 170 |

At like theft the last run is better than its neighbour, but it is one run, and it saved 3% of the processor. A starved packer already waits about that long. The step would add to every wait on a log with room, so it stays.
