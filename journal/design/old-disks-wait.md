# Old disks: wait, and do not guess

**Problem.** With no liar, two restored disks and two silent nodes of seven got one position acknowledged twice, on real processes.
The five that answer have no trace of the entry, and cannot tell that from the death of the other two.
[The earlier proof](../bugs/consensus/bug-slow-true-disk.md) that no fix exists was sound, but only given the promise to outlive a dead node unaided after a general restart. A fault may cost time and never an entry, so that promise gave way.

## Options

| Option | Result |
|---|---|
| A margin of 1, with a grace and heartbeat claims (0161e2d) | Loses entries whenever the true disks are wholly silent |
| A wider margin in genesis | Genesis is signed, so no existing log would get it |
| A counter kept at peers | Only the silent nodes saw the commit. Reasoned |
| **Nodes require a firm majority, or every seat** | No format changes. After a general restart, one node that stays away costs a vouch |

So a person is needed more often, and must be told: the status, `kestrel_awaits_vouch` and its alert give the command.

## The warning before a vouch

A vouch for a restored disk still loses entries. The prototype dropped the use of claims, and with it the warning.
It is back, and decides nothing. The old one compared claims with the campaign's base. But the wait now nearly always comes at the matchmakers, before any promise, where the base is only the candidate's own height.
So claims are compared with those of the nodes that have answered. Otherwise a candidate that is behind would warn against every true disk.
Claims of bookings are still sent, for 0161e2d's candidates, and give no warning: stuck campaigns leave bookings everywhere.

## The cost of claims

Ten seeds of `TestExplore`, one profile of each, on a busy machine:

| | Processor time | `hearsay` | all of `ownHeartbeat` |
|---|--:|--:|--:|
| before | 14.8 s | 19.8% | 24.9% |
| no claim in a node's view of itself; no sorted list; only peers that add something are looked up | 11.9 s | 6.0% | 9.7% |

The two changes were not measured apart.

## What the rule did to the tests

- **Lost state left the simulator.** It now takes every seat's answer, so one world has no honest acceptor to read it. That world seats a newcomer. No random history of 1,000 forked that way, so one in 16 now sets out to.
- **The planted bug `empty-disk-promises` was caught in none of four runs.** Two false recalled answers are now harmless.
  The first try was a story that starts all four voters on empty folders, and mounts their disks again later. It caught the bug, but the sound program stalled in it too:
  a candidate had booked a round with the seats of the empty folders' processes, and those were then lost. That is four lost disks, and outside the promise, so the story was dropped.
  The bug now gives its false answers as firm ones. The old rule is planted too, as `margin-is-enough`.
- **Two mutants survived**: the grace, which now matters only to vouched answers, and the vote in a certified round. Each has a test.
- **The explorer** vouched whenever a disk was lost. It now does so only if more than a minority of the processes have ended too.

## What is left

An acceptor checks the quorums of the round that it votes in, and not those of an uncertified round beneath it. By reasoning, a lying candidate can so build on a round of its own that rests on the margin.
That takes a liar, which can fork the log anyway, and an old disk, which may then be named beside it.
To check the whole line could stop the log for good, if acceptors of 0161e2d had voted in such a round and its certificate was lost.

That was closed in [protocol version 7](protocol-7.md#a-liars-unsure-round).

## In detail, at protocol version 9

### Notes, birthmarks and vouches

- An acknowledged entry is kept while any disk that voted for it is true, however slow or silent its node. So any minority of disks may be lost, or come back old.
- A minority of today's disks can be all of an earlier group's. So each node notes the last change of acceptors or matchmakers that it has committed in the file `reached`, beside `node.toml` and beside `data_dir`.
  While its `data_dir` is older than that, it signs no match, stop or promise, unless a recovery has begun a later era. Beside each, and inside `data_dir`, is a `birthmark`, which holds a time that only the file system can set: its own time of birth, or else the time of change of an empty file beside it. Where neither is kept, it counts as a copy. If one is a copy, and none beside a note is an original, the node stands for no election, and in a group of three or more backs none, until a round has given it a new seat. An image of the disk defeats this.
An acceptor whose disk has no record of its seat backs no election but the last leader's.
  Such a node says so when it is ready, since its true volume may yet be mounted. No booking or generation names its new seat unless most of its group have their disks.
  While most matchmakers are down or have restarted, it is named only if it leads or a change of members needs it.
- So a process also signs no recalled statement until [a store of the archive](../../docs/design/archive.md#the-stores-witness-the-groups) has borne its disk out, or an operator has vouched for it. With no store, images of an earlier group can fork the log.
- While a minority of the seats are down or have restarted, no operator is needed.
- If most seats end at once, as at the start of a log or an era, every node must come back with its disk. A node that is silent cannot be told from a dead one, so until then the cluster waits,
  and `kestrel status` and the alert `KestrelAwaitsVouch` give the `kestrel vouch` command that lets it go on. A vouched answer counts as firm.
  A vouch is for the process that the node itself names, in the `Kestrel-Incarnation` header of its answer to `Members`. So it cannot be saved up for a disk that is restored later.
- **A vouch for a restored disk can lose acknowledged entries.** Every heartbeat claims what its sender's disk holds, and the most that others have claimed to it.
  If a node that has not answered claims more than those that have, the status and the alert name it, or the nodes that hear it, and advise against the vouch.
  Word of a commit lasts as long as the candidate's process, and word of a vote until 3 s after its sender's last heartbeat. A node that is wholly silent gives no warning.

A node holds no uncertified block of a round that breaks this rule, so no liar can build on one.

*Healthy* means that every acceptor and matchmaker is up, in its present seat, with a disk that is not hung, answering the leader, and within a day of the leader's clock, the newest generation has a certificate,
no replacement is under way, and every committed pack is on a majority of the present seats, or in the archive. For that, every acceptor must have
[fetched what is due](../../docs/design/scale.md#what-acceptors-fetch).
