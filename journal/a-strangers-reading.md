# A stranger's reading

An independent reader, who knew Raft and had never seen Kestrel, was given the repository alone. The reader followed an append, a replacement and an audit
from the documents into the code, changed the core, and compared the documents with the code. Nothing was run but the core's tests, so claims about time were not checked.

The three tables of [the architecture](../docs/architecture.md#three-paths-through-the-code) were enough to find each path, and every file in them exists.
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
- **Custody** is a package about the archive, and also `paxos/custody.go`, which is about releases and trims.
- **Skip** is an entry that takes no position, and also a header's link to an ancestor. **Run** is a writer's consecutive entries, and also a maker's process.
- **Learner** in the core is a node that gets proposals, most of which vote. Raft's learner is a replica here.
- `paxos.view` is the failure detector, and also decides who leads and who is heeded, over five files. It was the hardest part to hold in mind.

The sizing in [storage.md](../docs/storage.md#sizing-for-120000-appends-a-second) is now arithmetic from the sizes of the formats, and has not been measured again.
