# Many nodes joining, and one hospital too many

## Joining

Starting 100, 200 and 400 nodes took 4, 13 and 48 s. The guess was that admissions needed batching. They were batched already, by 100 ms. Profiles of all the processes showed four terms that grow as the square, when the nodes share one machine:

| Term | Share | Now |
|---|---|---|
| Every node takes every block. A start of 329 nodes made 183 blocks: admissions, and a barrier for each status that waited for them | not isolated | `dev` starts waves of 64, and asks each node's `/readyz`. The leader gathers newcomers for 8 ms a member, up to 1 s |
| Each enrolment parsed every earlier certificate, and each profile verified every request | 1% at 200 nodes, with one profile | cached. A folder listing and a `stat` for each remain |
| Every node checks two signatures for each admission | 10% at 200, 14% at 300 | unchanged |
| Nodes that have joined idle beside those that have not | 0.5% of a core each | unchanged here |

Past saturation it collapsed: 400 replicas took the cores from the acceptors, which held elections, which made more blocks. `kestrel-lab scale` now lowers a replica's priority at its launch.

Seconds until `kestrel-lab scale` has started, on three cores of a shared machine, one run each. The second row also has the other changes since the release, among them slower idle timers and the records of access.

| Nodes | 50 | 100 | 200 | 400 |
|---|--:|--:|--:|--:|
| `0161e2d` | 3.8 | 8.1 | 26.1 | not in 120 |
| now | 4.3 | 9.3 | 22.6 | 78.0 |

**That is nearly linear up to about 70 nodes a core, and not beyond.** Small clusters are 15% slower.

What each step gave by itself, before the slower timers:

| Trial | 200 nodes | 400 nodes |
|---|--:|--:|
| `dev up`, unchanged | 23.3 | 168 |
| a waiting node looks at its parents every 250 ms, and not 20. Removed | 22.7 | not in 300 |
| waves, each awaited by statuses | 22.0 | stopped after 4 minutes |
| waves, and admissions gathered for 1 s | 20.1 | |
| `scale`, with such waves and low priority | 38.0 | not in 120 |
| `scale`, with `/readyz` and the gathering too | 27.4 | 95.9 |

So waves alone gained nothing, and made more blocks.

## The 1,025th hospital

Its packs were reported as expired, and so were signed again for ever. Acceptors now say on each response of a pack stream that the log has no room, and the packer refuses its entries once most of the other acceptors say so.
On a real cluster with 1,024 hospitals, the refusal took 62 to 361 ms, through an acceptor, a replica and a client's own packer.

Asking the core when a stream opens would have put a turn of the loop in each handover. The status carries the answer instead. For that, a follower's table of sessions, which is otherwise left stale, is settled at each new hospital.
A client of `0161e2d` that signs for itself still waits, and so does the node of a log's only acceptor.

## A thousand nodes on one machine

With 32 cores and one disk, three whole runs of `scale --nodes 1000 --scoped --rate 2 --duration 30s` took 120, 111 and 116 s, with the start. Those of `0161e2d`, with full replicas, took 139, 116 and 119.
No answer was wrong or unchecked. Waits were 10 to 20 ms for the first second or few, and then about a second. The cause was not looked for; a thousand nodes sync one disk.
No delivery between hospitals was timed in those sixty appends, and the report gives that as 0.0 ms.
