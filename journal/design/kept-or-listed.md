# What any source proves committed is kept or listed

## The problem

Five reports had one cause: the proof that a block was committed, and the block itself, can be in different places. A recovery looked for both in the same folders.

| How we knew | What happened |
|---|---|
| [Killing every acceptor under load](../bugs/recovery/bug-pending-entries-not-listed.md) | The last acknowledged blocks were pending everywhere, and were given up. Their certificates were in the client's folder |
| Reading `gateway/local.go` | An acceptor's own packer was told of a commit at once, and the chain synced it up to 20 ms later. No other copy of the certificate was saved |
| A known-bug test | After a fork, a node forgot an acknowledged block when its rival was committed |
| [One rotten block](../checks/fixes-tried-recovery.md) | 1,070 of 1,110 entries were given up with no question, since they were within ten minutes |
| A known-bug test | A stale copy passed for the whole log |

## The certificate is synced before the acknowledgement

| Option | Verdict |
|---|---|
| Tell the gateway of a commit only once the chain has synced it | Reasoned only. Every packer would wait, though clients and other nodes sync the certificate themselves |
| Have the local packer ask the block store for a sync | Reasoned only. That sync would be ahead of the next vote in the same journal |
| **Put the commit in the node's kept folder** | Chosen. It is the path of every other commit that a node passes on. Answers that are taken together share one sync, and no signature is checked |

One caller sent 900 JSON appends, one at a time, to an acceptor of three, on four cores of a shared machine. The two programs ran alternately, three times each.

| | Median, ms | 99th percentile, ms |
|---|---|---|
| Before | 3.87, 3.87, 3.91 | 6.99, 7.04, 7.18 |
| After | 3.95, 3.86, 3.81 | 10.52, 7.39, 8.22 |

The median did not move, and the tail was worse in every pair. We did not check how often that node sponsored its own packs, and measured no heavy load.

## A recovery takes evidence, and loses nothing unasked

`--evidence` takes what an audit takes. Each folder's `kept` and `alarm` are read anyway. A certificate from any of them keeps a pending block.
If it proves more than survives, the command refuses until `--give-up` allows it. If it proves a rival, the recovery is marked as following a fork.

| Option for pending entries with no certificate | Verdict |
|---|---|
| Keep them | Rejected. A plan needs a certificate of its base, and the block may have lost to a rival that refused its order |
| Run Paxos Phase 1 offline, over the folders | Rejected. It is a second copy of the protocol, for what a plain start does |
| **Refuse if the folders are those of most acceptors** | Chosen. `--give-up-pending` is the way on. Folders are counted by their seats, so two copies of one count once |

It is a flag of its own, so that a script which always passes `--give-up` is still told to try a plain start.
`kestrel dev restore` still gives up ten minutes unasked. Scripts call it after killing a busy cluster, where one disk always lacks some of the newest bodies.

## Superseded blocks

We had thought that a node would have to keep every block that loses its height. It does already, in its journal, until retention drops the segment.
So `kestrel orphans` scans the segments near a proved block, and follows parents' hashes. `kestrel node recover` saves such blocks of a folder that stays in use, if its own evidence differs from its chain.
Listing every superseded block was rejected: each change of leader leaves some, and all of the log would have to be read to clear them.

## Reports of a second recovery

- Blocks of a set-aside folder that a gap cuts off are "unlinked" unless they are shown to be abandoned. They had been "lost" unless shown to be kept.
- `earlier` goes by the earlier lists if they are given. If not, it is set wherever an earlier recovery followed a fork, or is not shown. A needless mark costs a look in the records, and a missing one a doubled order.
- `--history` leaves out what is shown to be abandoned. Writing its test showed that the shared blocks below a fork were never copied either, unless the plan linked them. They now are.

## Links in place of copies

A set-aside folder's pack segments are hard-linked into the new folder. Block segments are still copied, since they hold the abandoned commits.
Our first plan was only to link. But retention writes new segments over the files of dropped ones, which would have destroyed the set-aside folder's bodies. A file with two names is now deleted instead.
The pack catalog is not taken along: it knows the abandoned heights. Without it the store scans each segment, and so claims nothing that has rotted.

## What we got wrong

- With no default allowance, `--back-to` was refused too, for blocks that the named era had given up already. An old test caught that.
- The runbook said that a client has a `lineage.evidence`. One of a young log has none. Its other bundles have the charters, and mend a charter that is rotten everywhere. A plain start then works too.
- We expected the test that kills every node under load to lose an acknowledged entry now and then. In 18 runs the era kept all of them, so only the tests on prepared folders show that the evidence matters.

## What is left

With a minority of folders and no certificate anywhere, a pending block is given up, and listed as `uncertified`. The disk would be the same if it had never been committed.
