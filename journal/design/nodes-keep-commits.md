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
