# Verdicts on the promises

Independent checks of the core ran real processes, and judged their records with checkers of their own. Of 336 promises, 135 have a row here. The rest were not tried by these checks.
The first 78 are [the published ones](../../docs/reference/promises.md). Known bugs break some that are marked as held.

- **load:** at 0a5b7b2, four runs under faults, with 262,826 entries in all. At 0cb97a83, three runs with 171,356, among them revocations and power cuts. At eaad903e, one run with 70,315. At a0f3dd9f, five runs with 352,641: see [that check](promise-check-13.md), also for **reach**, **replicas** and **overload**.
- **members:** ten runs of overlapping changes of members under faults. **lasting:** lasting faults of one node's network or disk.
- **probes**, **calls** and **edges:** one case aimed at a promise, run once. **damage:** damaged files. **settings:** runs that change settings, read by eye. **trial:** one run, of which no script is kept.

| | At 0a5b7b2 | At 0cb97a83 | At eaad903e | At a0f3dd9f |
|--:|---|---|---|---|
| 1 | BROKEN: X01, X02. It held in the load | held: load | held: load | held: load |
| 2 | BROKEN: X01, X02. It held in the load | held: load | held: load | held: load |
| 3 | held: load, in part: kills of a minority and of every node, with no loss of unsynced writes | BROKEN: Q08. They held in the load, with power cuts | held, in part: load, with no loss of unsynced writes | BROKEN: A71, which loses nothing. It held otherwise in the load, with power cuts that lost unsynced writes |
| 4 | held: load: every acceptor swapped out and back | held: load | held: load | held: load |
| 5 | held: load | held: load | held: load | held: load |
| 6 | BROKEN: X01. It held in the load | held: load | held: load | held: load |
| 7 | held: load | held: load | held: load | held: load |
| 10 | held: load. The checker flagged six answers of `ErrGap` to twin writers in run 102. The API's table says to send those again, so they are not counted as permanent | held: load | held: load | held: load. Four answers of `ErrGap` to twin writers are not counted, as before |
| 11 | held: load | BROKEN: Q04, Q07. They held in the load | held: load | held: load |
| 12 | held: load | held: load | held: load | held: load |
| 13 | held: load | held: load | held: load | held: load |
| 14 | BROKEN: X02 |  | held, in part: load and members: leavers were erased once released | held, in part: load: leavers were erased once released |
| 19 | BROKEN: X01, X02. It held in the load | held: load | held: load | held: load |
| 25 | held: load | held: load | BROKEN: A53. It held in the load | held: load |
| 26 | held: load | held: load | held: load | held: load |
| 27 | held: load | BROKEN: Q05. It held in the load | BROKEN: A53. It held in the load | held: load and reach |
| 28 |  |  | BROKEN: A53. It held in probes: marks 1.4 million keys old, before and after each disk was erased |  |
| 30 | BROKEN: X04. It held in the load | BROKEN: Q04, Q07. They held in the load | held: load | held: load |
| 31 | BROKEN: X01. It held in the load, and a vouch worked in probes |  | held: load and members | BROKEN: A71 |
| 32 | held: load and damage: no node exited, and no damage was served. Mending can be slow: X05 |  | BROKEN: A52, A53. No node exited | held, in part: load: full, hung and failing disks ended no node |
| 33 | BROKEN: X03, X05. It held in the load | held: load | BROKEN: A51. It held otherwise, in the load and members | held: load |
| 34 | BROKEN: X03. It held in the load | BROKEN: Q03, Q05 | held: load | held: load and replicas |
| 35 | held: load, in part: the whole log was read at every node, with an archive and a retention of 8 MiB | BROKEN: Q08. They held in the load, with power cuts | held: load, and probes with sealed headers on MinIO | held: load, with power cuts at the archive too |
| 40 |  | held, in part: trial: a revoked replica, gateway, spare and acceptor got no later entry, and answered no append |  |  |
| 41 | held: load, in part: no payload in any log | held: load | held, in part: load: no payload in any log | held, in part: load: no payload in any log |
| 43 | held: load | BROKEN: Q04, Q07. They held in the load | held: load, members and lasting | BROKEN: A71. It held otherwise, in the load and lasting |
| 44 | BROKEN: load: twice in run 104, which alone had the trigger of R05. The two were not traced | held: load | held: load | held: load |
| 45 | BROKEN: X06, for JSON callers. It held in the load | BROKEN: Q06. It held in the load | held: load and lasting | BROKEN: A72, for JSON callers. It held in the load and lasting |
| 46 | BROKEN: X03. It held in the load | held: load | held: load | held: load |
| 47 |  |  | held: probes: the archive and two of five acceptors were lost |  |
| 48 | BROKEN: X05: the status said that no node had entries that two had |  | BROKEN: A51, on the safe side |  |
| 49 | held: load | held: load | held: load | held: load |
| 50 | held: trial: `discard` with `retain_age` of 25 s, restarts and erased disks. No entry under 22 s old was gone | held, in part: settings |  | held, in part: reach: no read or lookup passed over a discarded entry in silence |
| 51 |  | BROKEN: Q01. It held in settings |  |  |
| 52 | held: load | BROKEN: load 202, once, and Q02 | held: load | held: load |
| 53 | held: load | held: load | held: load | held: load |
| 54 | held: load | held: load | held: load | held: load |
| 58 | BROKEN: X06, for JSON callers. It held in the load | BROKEN: Q07. It held in the load | held: load | held: load |
| 59 |  | BROKEN: Q08 | held, in part: probes: the archive was moved under load |  |
| 60 |  | held, in part: settings: rolling restarts |  | held, in part: load: each start ran 0a5b7b2 or this program, by a toss |
| 62 |  | held, in part: load: leavers were erased when the command said so |  |  |
| 69 |  |  | held: probes: released in 1 and 3 s, and healthy soon after |  |
| 70 |  |  | held, in part: members, with rotten and missing objects; probes: a leaver was kept while the archive was away |  |
| 79 | held: probes, in part: no receipt came before the followers' delayed syncs |  |  |  |
| 80 | held: probes, in part: no receipt came before the followers' delayed syncs |  |  |  |
| 81 | held: probes, in part: no fresh read with no quorum |  |  |  |
| 82 | held: damage: plain reads at a node with every link cut |  |  |  |
| 83 | held: probes, in part: no read before a barrier. In X01 the barrier is of the wrong branch |  |  |  |
| 84 | held: load: by the rule for 33 |  |  |  |
| 85 | held: probes, in part: a cut-off follower |  |  |  |
| 86 |  |  |  | held: probes: the first follower missed it after 182 to 272 ms. The second took up to 371 |
| 87 | held: probes, in part: syncs of 3 s | BROKEN: Q03, Q04 |  |  |
| 89 | held: probes |  |  |  |
| 91 | held: probes |  |  | held, in part: lasting: a hung leader and a hung follower |
| 92 |  |  |  | held: overload: all 875,538 appends were answered |
| 93 |  |  |  | held, in part: overload: a replacement took 6 s |
| 94 | held: probes |  |  | held: load |
| 95 | held: load, in part: reads failed at every node, and all came back |  |  |  |
| 96 | held: probes, in part | BROKEN: Q01 | BROKEN: A52 and A53, for an index that is damaged | held, in part: load: power cuts on ext4 and XFS |
| 97 | held: damage: 15 kinds of file, deleted or cut short |  |  |  |
| 98 | held: probes |  |  |  |
| 99 | BROKEN: X05 |  |  |  |
| 100 | held: probes, in part |  |  | held, in part: replicas: appends went on with 16 of 18 down or paused |
| 106 | held: probes, in part |  |  |  |
| 108 |  | held: edges |  |  |
| 109 |  |  | held: probes |  |
| 110 |  | held: edges |  |  |
| 112 |  | held: edges |  |  |
| 113 |  | changed: edges: the reasons are now `LINK_NEEDED` and `EXPIRED`, as the API's guide says. The frozen words say invalid |  |  |
| 114 |  | held: edges |  |  |
| 115 | held: load, in part: by the rule for 30 |  |  |  |
| 116 |  |  | held, in part: probes: a small system's writer outlived 200,000 others |  |
| 117 |  | changed: edges: the reasons are now `LINK_NEEDED` and `EXPIRED`, as the API's guide says. The frozen words say invalid |  |  |
| 118 |  | held: edges |  |  |
| 119 |  | held: edges |  |  |
| 120 |  | held: edges |  |  |
| 121 |  | held: edges |  |  |
| 122 |  | held: edges |  |  |
| 123 |  | held: edges |  |  |
| 127 | held: load, in part: by the rule for 27 |  |  |  |
| 128 | held: calls |  |  |  |
| 129 |  | held, in part: settings: a new index gave a retryable error |  |  |
| 130 | held: load, in part: by the rule for 27 |  |  |  |
| 131 | held: load, in part: by the rule for 52 |  |  |  |
| 132 | held: load, in part: by the rule for 1 |  |  |  |
| 133 | held: calls |  |  |  |
| 134 | held: load, in part: by the rule for 11 |  |  |  |
| 135 | held: calls |  |  |  |
| 136 | held: calls, in part |  |  |  |
| 137 | held: calls, in part |  |  |  |
| 138 | held: calls |  |  |  |
| 139 | held: calls, in part |  |  |  |
| 140 | held: load, in part: by the rule for 5 |  |  |  |
| 141 | held: load, in part: by the rule for 10 |  |  |  |
| 145 | held: calls |  |  |  |
| 147 | held: load, in part: by the rule for 1 |  |  | held: load, and lasting: its node's disk was hung or full |
| 148 |  |  |  | held, in part: probes: 41 KB |
| 149 |  |  |  | held: probes: a full disk and a hung one, for a running writer and a new one |
| 151 |  |  |  | held, in part: probes: not `--file` |
| 152 | BROKEN: X04 | BROKEN: Q04 |  |  |
| 235 | held: probes, in part |  |  |  |
| 237 | held: probes |  |  |  |
| 239 | held: probes, in part |  |  |  |
| 240 |  |  | held: probes |  |
| 242 | held: calls |  |  |  |
| 243 | held: calls |  |  |  |
| 244 | held: calls, in part |  | BROKEN: A51: a replica with the right to a seat is seated. Majorities of one hospital were refused in members |  |
| 245 |  |  | held, in part: probes: a dead newcomer lapsed, and the command said so |  |
| 247 | held: trial, in part: a spare replaced a leader with a full disk, and one with a hung disk |  |  |  |
| 248 |  |  | held, in part: probes: new connections, with a quorum; a seated node was refused |  |
| 249 |  |  |  | held: probes |
| 253 |  |  |  | held, in part: probes: a replica that was down |
| 255 | held: probes, in part |  |  |  |
| 262 | held: calls, in part |  |  |  |
| 270 |  |  |  | held, in part: probes: one acceptor of three had `discard` |
| 274 |  |  | held, in part: probes: nothing was written where the marker was missing |  |
| 275 |  | held, in part: settings: a node with no address made the log unhealthy |  |  |
| 276 |  | held, in part: Q08, and a trial with a hung folder: the status said so, and appends went on | held, in part: probes: away, and with a gap |  |
| 277 |  |  | held: probes |  |
| 278 |  |  | held: probes |  |
| 280 |  | held, in part: settings: `archive read` failed at a gap, and said where to go on |  |  |
| 284 |  | held: settings: discarded entries stayed gone once `discard` was taken out, and after swaps |  |  |
| 308 | held: probes, in part |  |  |  |
| 309 | held: probes, in part |  |  |  |
| 311 |  |  | held, in part: probes: new connections at every kind of node |  |
| 312 |  | held, in part: trial: running appends and reads, and new commands, left each kind of revoked node |  |  |
| 313 |  |  | held, in part: probes: another hospital's key, and one's own |  |
| 314 |  | held for the quorum: load. For the copies, see Q08 |  |  |
| 315 |  |  | held, in part: probes: a revoked, honest acceptor was replaced in 2 s |  |
| 316 |  |  |  | held, in part: probes: a writer could not remove or revoke a node |
| 317 |  |  | held, in part: probes: it got the head, and no entry or append |  |
| 324 |  |  |  | held, in part: overload: no node took over 644 MiB |
| 325 | held: probes |  |  |  |
| 326 |  |  | held, in part: members: a roll from 0a5b7b2, and the switch to 8, under appends |  |
| 332 | held: calls, in part |  |  |  |
