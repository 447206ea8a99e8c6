# A benchmark with links, replicas and an archive

Our figure for a replacement at the peak, 30 to 44 ms, was taken on loopback, for ten seconds, with nothing but acceptors.
An independent check capped the acceptors' links at 180 MB/s and got 0.2 to 5 s. So the benchmark was mended before the product.

**Commit `f607676` is the "before" of later figures.** It has the new lab, and a product that behaves as `6dd3518` did.

## The figures of f607676

All are 120,000 appends a second of random payloads, with kernel shaping and BBR, on one 32-core virtual machine that ran
nothing else. Its host had other tenants. No run found a wrong answer.

```
kestrel-lab swap --rate 120000 --payload random --duration 60s --link 180 --replicas 8 --archive s3
```

**It collapsed in five runs of five, long before the replacement.** By the ninth second the p99 was 6 to 22 s. Every run exited 1.

| Run | Acknowledged a second | Never acknowledged, of 7.2 million | Median wait | Worst second's p99 | Worst window | Delivery p99 | Archive lag at the end |
|---|---|---|---|---|---|---|---|
| 1 | 61,682 | 2.9 million | 16.7 s | 37.7 s | 0 | 37.0 s | 42 s |
| 2 | 58,330 | 2.9 million | 21.1 s | 37.7 s | 0 | 36.2 s | 31 s |
| 3 | 73,686 | 1.8 million | 13.4 s | 27.7 s | 0 | 27.5 s | 42 s |
| 4 | 69,995 | 2.5 million | 16.4 s | 35.6 s | 0 | 31.9 s | 37 s |
| 5 | 75,299 | 1.8 million | 12.6 s | 30.8 s | 0 | 27.9 s | 44 s |

The waits are lower bounds, since an unanswered append counts only until the drain ends. The host withheld about 16% of the
processors' time around runs 1 and 2, and 3 or 4% around the others.

Shorter runs take the parts one at a time. Two acceptors are replaced unless the flags say otherwise. The host withheld
next to nothing from the rows without a star. Starred rows directly followed one of the five runs above, and shared its host.

| Flags | Length | Worst second's p99, ms | Worst window | Also |
|---|---|---|---|---|
| none, three runs | 12 s | 105, 41, 3,703 | 0.98, 0.97, 0.46 | median 12 to 16 ms. In the first two runs the worst second was the first |
| none * | 16 s | 2,589 | 0.45 | |
| `--link 3000` | 16 s | 107 | 0.90 | median 15 ms |
| `--replicas 8` | 16 s | 99 | 0.93 | median 23 ms; delivery p99 109 ms |
| `--link 180`, three runs | 12 s | 4,145, 5,276, 3,424 | 0.10, 0.48, 0.66 | the reader fell 8 to 10 s behind |
| `--link 180` * | 16 s | 4,489 | 0.49 | |
| `--stall 500ms` | 16 s | 647 | 0.44 | recovered in 471 ms, and delivery in 480 ms |
| `--link 180 --stall 500ms` * | 16 s | 3,178 | 0.40 | never recovered; the reader fell off the end of retention |
| `--link 180 --pause 2.5s` * | 16 s | 4,850 | 0.52 | never recovered, and the acceptor never voted again |
| `--link 180 --dead 3` * | 16 s | 124 | 0.93 | 132 MB/s into each survivor; the reader fell off the end of retention |

The third loopback run stalled for over 3 s, a second after its replacement. We do not know why.

## The choices

**How to cap a link.** The options were weighed by reasoning, and only the last two were built.

| Option | For | Against |
|---|---|---|
| One namespace, with filters on a loopback address for each node | the check's own way | every outgoing connection needs a source address, even in the S3 library. Traffic that misses a filter is free, and nothing shows it |
| The lab's simulated links, inside the node | no privileges | they cap a route and not a node, and miss the archive |
| **A namespace and a veth pair for each node** | nothing can get round it, and the product is untouched | needs Linux and `tc`. The median wait went from 12 to 15 ms |
| Proxies in the lab | runs anywhere | two more copies of each byte, and no packet is ever dropped. Kept as the fallback |

**How to time delivery at every replica.** A whole reader at each would take 120 of its link's 180 MB/s. Polling a metric
is free, but is the node's own word, and a node can know a position without holding its payload. So 50 appends a second
bear one key, and each replica has a verifying reader of that key. A replica that relayed nothing sent 22 MB/s in all,
its own hospital's appends and the fresh reads included. The one checking reader is not excused from the cap.

**How to tell that an acceptor votes again.** The status says that a node follows, which is less. The lab looks for the
acceptor's signature in a receipt. A certificate needs only a majority's votes, so this errs late.

## Wrong guesses

- The first measure of growing delivery lag used each second's slowest delivery. In all five collapses it came out *negative*,
  because the last seconds had no acknowledged appends to time. It is now the age of the oldest append that a reader lacks, and an
  unanswered append counts. So `delivery_growth_ms` of `f607676` itself means nothing in a run that leaves appends unanswered.
- We expected the links to be the only limit. With eight replicas and no archive the machine is about 80% busy: 1.2 to 1.8 cores for each
  acceptor, 1.0 to 1.4 for each replica and 4 for the load. These were measured on a machine shared with other work. So
  any other work spoils a run at the peak.
- The busiest replica takes in 171 MB/s with no cap in its way: the log, and its own hospitals' appends. A link of 180 leaves it 5%.
- Retention does not bound the disk, because nodes must keep what the archive lacks. The lab now stops before the disk or the memory fills.
