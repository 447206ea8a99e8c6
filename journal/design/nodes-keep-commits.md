# Nodes keep the commits that they pass on

## The problem

An independent check reproduced three faults on real processes.

| Attack | What happened | Cause |
|---|---|---|
| `ghost-ack` | An acknowledged cancellation vanished, and no one was named | A hospital's node checked a certificate, passed the receipt on, and forgot it. Only the Go client kept commits |
| `old-era` | After a recovery, a resend got a false conflict or a false receipt | The node checked the certificate, and did not ask whether a recovery had given the block up |
| `ghost-kept` | Two readers' folders gave "No fork" | A client dropped a commit's charters once it was confirmed. The audit could not check the commit, and left it aside |

## Options

| Option | Verdict |
|---|---|
| Answer only once the node's own chain has the block | Reasoned only. A replica gets its outlines later than its receipts, so every append would wait. A gateway-only node has no chain |
| Sync each commit before answering | Reasoned only. It puts a sync in every append, to guard against a liar and a crash within the same moment |
| Teach the Python client and the bridge to keep | It leaves out JSON callers, and makes three copies of a subtle thing |
| **The node keeps, with the client's code (`internal/kept`)** | Chosen. `BenchmarkKeep` gives 21 µs to keep, write and confirm a commit, which is under 0.5% of a core at 200 a second |

The benchmark leaves out two small reads of the node's store for each commit. The effect on a loaded cluster was not measured.
A node that forwards a response now also verifies its commits, which it did not before.

`Lineage.JudgeCommit` is the one judge. `CheckCommit` stays for evidence, which is still evidence after a recovery has given it up.

A client's bundle keeps its newest 32 charters, and its shelf of older ones has moved into the same folder. Keeping the whole line in the bundle was
rejected: the bundle is rewritten every few seconds, and an old log has hundreds of megabytes of charters.

## What we got wrong

- We first meant to keep only the commits in forwarded responses. A plain read has none, so an acceptor could give a gateway-only node's
  reader any entry at all. The gateway now asks for proved entries, and decodes them itself (`ghost-read`).
- We expected the replica's own chain to settle everything. A ghost may lie above the end of an idle log, or in a stretch that the replica skipped.
  So any node whose commits wait a second asks the acceptors, as a client does.

## What is left

- A kill within about 10 ms of the answer, a power cut within a few seconds, or an erased disk loses the evidence, unless the caller saved its receipt.
- That a forwarded lookup or filtered read is complete is still one acceptor's word.
- A reader that began at an anchor later than the fork lacks the charter with the false promise. The audit is then not decided until the published lineage is added.

## The rules in full, which the manual shortens

### What a client keeps ([api.md](../../docs/use/api.md))

A receipt or a span proves that a block was certified. It does not prove that the log kept the block: a corrupt leader can show
one to a single reader, and go on without it. That reader then has the only evidence. So the Go client and `kestrel`:

- keep each commit that they verify until nodes of two hospitals have [signed](../../docs/reference/formats.md#heads-and-node-info) that it, or a descendant, is on their disks. Beyond 2 MiB of them, a proved descendant stands for its ancestors;
- show a commit that is unconfirmed after 4 s to an acceptor of another hospital, unless a node is named;
- keep the highest commit for ever, and take no node's head above it without a [descent](../../docs/reference/formats.md#descent) to it;
- take a block of an earlier era only with a descent from the latest era, since a recovery may have abandoned its branch; and
- as they exit, have the rest confirmed, or say where it is kept. The next client with that profile takes it over.

A reader of pages can link each to the last. Given just two headers of the latest era that have only empty blocks between them, `Head` adds the descent from one to the other.

The folder is `PROFILE.kept`, or the profile's `kept`. If it cannot be made, the Go client uses `kestrel/kept` in the user's cache, such as `~/.cache`. The bridges and `consume` warn of that, and of any failure to save.
The folder also has the charters that the client has verified, so two readers' folders are enough for `kestrel audit`.
A client that begins at an [anchor](../../docs/design/threat-model.md#anchors) copies the earlier charters in the background, once for each folder. Until it has those since the fork, the audit is not decided, and asks for them.
The folder holds no patient data, takes under 10 MB for each
running client besides the charters, and may be shared. Each commit is synced before it is acted on, so neither a kill nor a power cut loses any.
If the disk refuses a write, or takes over 2 s, the client has the commit confirmed at once, and acts on it then. So a bad disk stops no orders. If neither has happened in 6 s, the attempt fails and is made again.
Commits that come on an open stream are checked against the kept ones at once, and their descent is proved within about a second.
If you restore a whole cluster from old backups with no new era, its clients will rightly call that a fork: move the folder away.

**A node keeps for its callers**, with the same code, in `kept/` in its data folder. It judges each commit that it has from another node before it passes that on: in a receipt, a refusal, a fresh
head, or a forwarded read, lookup or duplicate lookup. It keeps the commit until its own chain has the block on disk, or nodes of two hospitals do. If they have another block, it raises the [fork alarm](../../docs/design/protocol.md#forks), and the audit names the liar.
So Python, JSON and HL7 callers are covered at their own hospital's node. A caller of another hospital's node must keep for itself. A gateway-only node checks the receipts that it passes on, and asks for proved entries even for a plain read. It proves a fresh head, read or lookup with a nonce of its own,
and gives `LastSequence`, or takes an `after_block` from before a recovery, on the word of two hospitals. That a filtered read leaves none out is still an acceptor's word.

A stream's answer waits only for that sync, so its caller can hold a receipt from a dropped block: it learns so when the log halts. Neither a kill nor a power cut loses a commit, but an erased disk loses all that was unconfirmed.
A client that syncs each commit itself, as a Go client with a folder does, gives its append stream the header `Kestrel-Syncs: 1`. A replica or a gateway-only node then sends it receipts without waiting for its own sync,
so after a power cut the last commits may be in the client's folder alone. An acceptor always waits.
A caller that saves its receipts holds the evidence in every case. After a recovery, a node refuses commits that were given up, and moves those that it kept to `kept/before-era-*`.
