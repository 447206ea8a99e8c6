# Verdicts on the promises at 0a5b7b2

An independent check of the core ran real processes, and judged its record with a checker of its own. Of 336 promises, 83 were tried, and 16 of those broke. The rest have no row here.
The first 78 are [the published ones](../../docs/reference/promises.md). Known bugs break some that are marked as held.

- **load:** four runs under faults, with 262,826 entries in all.
- **probes** and **calls:** one case aimed at a promise, run once. **damage:** damaged files. **trial:** one run, of which no script is kept.

| | Verdict | By |
|--:|---|---|
| 1 | BROKEN | X01, X02. It held in the load |
| 2 | BROKEN | X01, X02. It held in the load |
| 3 | held | load, in part: kills of a minority and of every node, with no loss of unsynced writes |
| 4 | held | load: every acceptor swapped out and back |
| 5 | held | load |
| 6 | BROKEN | X01. It held in the load |
| 7 | held | load |
| 10 | held | load. The checker flagged six answers of `ErrGap` to twin writers in run 102. The API's table says to send those again, so they are not counted as permanent |
| 11 | held | load |
| 12 | held | load |
| 13 | held | load |
| 14 | BROKEN | X02 |
| 19 | BROKEN | X01, X02. It held in the load |
| 25 | held | load |
| 26 | held | load |
| 27 | held | load |
| 30 | BROKEN | X04. It held in the load |
| 31 | BROKEN | X01. It held in the load, and a vouch worked in probes |
| 32 | held | load and damage: no node exited, and no damage was served. Mending can be slow: X05 |
| 33 | BROKEN | X03, X05. It held in the load |
| 34 | BROKEN | X03. It held in the load |
| 35 | held | load, in part: the whole log was read at every node, with an archive and a retention of 8 MiB |
| 41 | held | load, in part: no payload in any log |
| 43 | held | load |
| 44 | BROKEN | load: twice in run 104, which alone had the trigger of R05. The two were not traced |
| 45 | BROKEN | X06, for JSON callers. It held in the load |
| 46 | BROKEN | X03. It held in the load |
| 48 | BROKEN | X05: the status said that no node had entries that two had |
| 49 | held | load |
| 50 | held | trial: `discard` with `retain_age` of 25 s, restarts and erased disks. No entry under 22 s old was gone |
| 52 | held | load |
| 53 | held | load |
| 54 | held | load |
| 58 | BROKEN | X06, for JSON callers. It held in the load |
| 79 | held | probes, in part: no receipt came before the followers' delayed syncs |
| 80 | held | probes, in part: no receipt came before the followers' delayed syncs |
| 81 | held | probes, in part: no fresh read with no quorum |
| 82 | held | damage: plain reads at a node with every link cut |
| 83 | held | probes, in part: no read before a barrier. In X01 the barrier is of the wrong branch |
| 84 | held | load: by the rule for 33 |
| 85 | held | probes, in part: a cut-off follower |
| 87 | held | probes, in part: syncs of 3 s |
| 89 | held | probes |
| 91 | held | probes |
| 94 | held | probes |
| 95 | held | load, in part: reads failed at every node, and all came back |
| 96 | held | probes, in part |
| 97 | held | damage: 15 kinds of file, deleted or cut short |
| 98 | held | probes |
| 99 | BROKEN | X05 |
| 100 | held | probes, in part |
| 106 | held | probes, in part |
| 115 | held | load, in part: by the rule for 30 |
| 127 | held | load, in part: by the rule for 27 |
| 128 | held | calls |
| 130 | held | load, in part: by the rule for 27 |
| 131 | held | load, in part: by the rule for 52 |
| 132 | held | load, in part: by the rule for 1 |
| 133 | held | calls |
| 134 | held | load, in part: by the rule for 11 |
| 135 | held | calls |
| 136 | held | calls, in part |
| 137 | held | calls, in part |
| 138 | held | calls |
| 139 | held | calls, in part |
| 140 | held | load, in part: by the rule for 5 |
| 141 | held | load, in part: by the rule for 10 |
| 145 | held | calls |
| 147 | held | load, in part: by the rule for 1 |
| 152 | BROKEN | X04 |
| 235 | held | probes, in part |
| 237 | held | probes |
| 239 | held | probes, in part |
| 242 | held | calls |
| 243 | held | calls |
| 244 | held | calls, in part |
| 247 | held | trial, in part: a spare replaced a leader with a full disk, and one with a hung disk |
| 255 | held | probes, in part |
| 262 | held | calls, in part |
| 308 | held | probes, in part |
| 309 | held | probes, in part |
| 325 | held | probes |
| 332 | held | calls, in part |
