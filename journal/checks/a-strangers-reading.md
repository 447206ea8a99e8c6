# A stranger's reading

An independent reader, who knew Raft and had never seen Kestrel, was given the repository alone. The reader followed an append, a replacement and an audit
from the documents into the code, changed the core, and compared the documents with the code. Nothing was run but the core's tests, so claims about time were not checked.

The three tables of [the architecture](../../docs/design/architecture.md#paths-through-the-code) were enough to find each path, and every file in them exists.
A counter of votes in `paxos.Status` took four lines in two files, and the core's tests passed in 2 s. It was thrown away.

## What stopped or misled the reader, and was mended

| Where | What was wrong |
|---|---|
| architecture | Paths were said to be under `internal/`, but `server/append.go` is in `internal/frontend`. "Home" and "gateway" were in the pictures and not explained. Nothing said where the core is run, and `state` and `mempool` were left out of it. |
| threat model | A rename had turned "memory" into "hard state" where it meant RAM. That made nonsense of the argument that no honest node is named, and of the warning about virtual machines. |
| storage | It said that every acceptor holds everything, which is so only with no archive. A proposal was given as 280 bytes, and has 344. Sizing assumed 500 blocks a second, where the limit is 250, and left the outlines out of the archive. |
| deployment | It did not say that acceptors need each other's client ports, for packs. A firewall built from it would have blocked them. |
| runbook | It offered an upgrade from earlier versions, whose data cannot be read. |
| security, changelog | One listed an attack on batches, which are gone. The other said that a receipt proves the system, where a node's signature proves only the hospital. |
| API | It said that there is no index. |
| glossary | It lacked firm, settle, seated, summary, listing, void, span, system, learner and descent. |

No link or anchor was broken, and most limits and timers in the documents matched their constants.

## What was left

These need changes to the code.

- **Gateway** is a part of an acceptor, a node that holds no log, and the sender of a barrier. Only the first is in package `gateway`.
- **Custody** is a package about the archive, and also `paxos/release.go`, which is about releases and trims.
- **Skip** is an entry that takes no position, and also a header's link to an ancestor. **Run** is a writer's consecutive entries, and also a maker's process.
- **Learner** in the core is a node that gets proposals, most of which vote. Raft's learner is a replica here.
- `paxos.view` is the failure detector, and also decides who leads and who is heeded, over five files. It was the hardest part to hold in mind.

The sizing in [storage.md](../../docs/design/storage.md#sizing-for-120000-appends-a-second) is now arithmetic from the sizes of the formats, and has not been measured again.

## A further reading: packs, replicas and overload

Another independent reader, who also knew Raft, began at the README with three questions. The reader answered each, tried the answer on a cluster
of seven acceptors and two replicas on one busy machine, and made a small change with a test. Each test was seen to fail without its change.

By the clock, the first reading took under half a minute for each question, and a minute more went on following up all three. The changes and experiments took three minutes together.
The work overlapped, so the amount of reading is the better guide:

| Question | Documents that answered it | Source files read, about |
|---|---|--:|
| how a pack is stored | storage.md | 10 |
| how a replica follows | scale.md | 11 |
| overload | none: parts were in api.md, protocol.md and scale.md | 17 |

### How a pack is stored

Unlike a Raft entry, the data is durable before it has a place in the log. The packer sends the body to five acceptors.
Each appends it to a journal as one checksummed record, in a sync that it shares with others, and only then says that it holds the pack.
The block that orders the pack has only its header and summary, and goes to another store. The pack's last height says which few segments can have the body.
The body is never moved, and goes with its whole segment once `KeepFrom` and the retention allow.

**Tried** by searching the disks for a marked payload. With an archive, one of 60 KB was in the pack stores of five acceptors, not the leader's, and of both replicas, and then in the archive.
With no archive it was on all seven. One of 11 bytes was in both stores of every node, having ridden in its block.

**Changed.** `kestrel_disk_backlog_bytes` counted only the block store, so it left out nearly all the bytes, though an alert sends the operator to it. It now counts both stores, as the core does.

### How a replica follows the log

It pulls, and the leader keeps no record of how far it has got. It asks a parent in a tree for the next outlines and their certificate, and its own core checks and commits them.
Two hedges show up a parent that holds blocks back. The bodies come afterwards, by hash, through its group. So a block can be committed at a replica that cannot yet read it from its own disk.

**Tried** by pausing a replica for 5 s at 8,000 appends a second. At the first look afterwards it had committed block 855, and was whole only through 397. It said that it was ready, with a lag of 0.
It was whole past that block about a second later. With four acceptors paused, its lag was 0 again.

**Changed.** `kestrel_held_through_height` shows how far a node is whole. Its test shows that it follows the log, but not that it stops at a missing body.

### What happens under overload

Each stage has a fixed bound, and a full one holds up the one before it, from the disks back to the writer. The queue ends up at the hospital's own node, where a stream waits and a call is told *busy*.

**Tried** with four acceptors paused, and 50 calls of 800 KB at one node. 31 were taken and got *outcome unknown* after 10 s, and 19 were told *busy*.
When the acceptors woke, the 31 took their positions. All 50 were sent again, and the log grew by only the other 19. The bounds at the acceptors were read, and not tried.

The reader had expected *busy* to come from the packer's quota, after 1 s. It came at once, from the limit on the bytes of calls in progress.
A new counter of the packer's refusals stayed at 0 throughout, so it would have misled, and was thrown away.

**Changed.** `kestrel_append_waiting_bytes` shows what waits. It read 24.8 MB in that stall, while the histogram of waits and the count of refusals did not move.

### What stopped, slowed or misled this reader

| Obstacle | What was done |
|---|---|
| No document explained overload, and a search for "overload" or "backpressure" found nothing on it. | [A section](../../docs/design/architecture.md#under-overload), with links from the README and the glossary. |
| protocol.md gave a packer 32 packs, and a quarter of a second of its link up to 16 MiB. The code has 64, and a twelfth, from 4 to 32 MiB. It also left out that a pack of 128 KiB leaves at once. | Corrected. |
| The architecture had no path for a replica, and `replicate` has over thirty files. | [A table](../../docs/design/architecture.md#a-replica-follows-the-log) of six steps. |
| storage.md began the pack store at the sync, and did not say how a body gets there or what is left out. | Two lines, which name the files. |
| The glossary lacked last height, ride, primary parent, hedge and busy. | Added. |
| `kestrel_lag_blocks` was said to be behind the leader. On a replica it is behind the parent, it ignores bodies, and it is 0 with no leader. | monitoring.md and the metric's help say so. |
| The relay's comments spoke of "the plan", which is the type `tree`. Another plan is that of the replica groups. | They say "the tree". |
| `onSpan` took three readings: `more` and `answer.More` meant different things, and one condition was tested twice. | `more` is `behind`, and the test is made once. |
| A *proven* parent has only answered lately. `walker.due`, `place.Keep` and two empty cases had to be worked out. | Comments. |
| A comment named `history.GoneError`, a package that is gone. Another said that `submit` waits on a full account, where it drops the offer. | Corrected. |
| `/readyz` passes a replica that lacks many bodies. No metric counts *busy* answers, or shows that the leader is holding packs back. | Left. |
| *Span* is what a read returns and what the relay sends, and *journal* is a store's files and this folder. | Left. |
