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
