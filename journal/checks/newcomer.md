# A newcomer follows the manual

An independent reader, a model, followed the README and the pages that it links, at `0937f398`, on one busy machine over loopback. Every command that was tried worked.

## What was tried

| Task | Outcome |
|---|---|
| The README's cluster commands | As written, in another folder |
| The deployment guide's steps 1 to 6 for three hospitals, with MinIO, static keys and the runbook's policy | Healthy. A member was replaced, and `archive read --receipt` gave the entry |
| `consortium invite` with the store's administrator's keys | Refused with exit code 2, and the cure |
| All three nodes restarted, one with an erased disk | The log waited with every node up. The status gave `kestrel vouch n1 n2`, which worked |
| Finding two rules in the code, from the documents | **Failed.** Both took a search of the source |

Not tried: systemd, the demo, the Go and Python examples, the HL7 bridge, and a cluster with nodes of 0161e2d.

## Where the reader was misled, or had to guess

| What | Now |
|---|---|
| The deployment guide never showed how to name an archive, or give the nodes its keys. That took the sample file and the storage design | Step 2 says both |
| It did not show how one node's `listen` is written | Step 2 does |
| The systemd unit sets no keys for a bucket, and hides `/home` | Step 4 says to add an environment file. Not run |
| The runbook's `mc` commands use an alias that nothing sets, and did not say which AWS variables the user and secret become | Said |
| A new, empty log first says that its nodes are "copying history" | Step 5 warns of it |
| The guide gave an acceptor four cores, and the figures said eight. It gave two sizes for each link, the first of them outdated | One table, with eight |
| The runbook's upgrade did not send the operator to the changelog's steps | It does |
| The figures spoke of "this release", and the README named none, but all are of 0161e2d | Both name it. **They have not been measured again** |
| The API guide sent the reader to the README for a wait that is no longer there | It links the known issues |
| "A firm majority, or every seat" is in the protocol, but no page named `paxos/olddisks.go` | The architecture does |
| "My hospital, or two others" has no one home: `client/word.go`, `client/lookup.go`, `server/word.go`, `packer/duplicates.go`, `replicate/history_spacing.go` and `python/kestrel/nodes.py` each have a form of it | The architecture lists them. **The code is unchanged** |
| The table of packages had `internal/probe` twice, and one row's descriptions out of order | Mended |

Left as it is: with every node up and one disk erased, the status still begins "The log waits for the nodes that are away", and its first advice is to start those that are down. Its later lines are right.

## Figures that left the manual

These are of past runs. The HL7 rates are in [the earlier figures](../superseded/earlier-figures.md#conditions-lookups-and-hl7).
The deployment guide had these, at the peak with sixty hospitals, from `b8b120b`, which did not read the archive back before a drop:

| Node | MB/s in | MB/s out | Cores of its process |
|---|--:|--:|--:|
| an acceptor, as the mean of seven | 116 | 81 | 1.6 |
| a hospital's | 141 | 144 | 1.15 |
| the busiest hospital's | 117 | 182 | 1.6 |
| one that sent 86,000 a second | 5 | 191 | 2.2 |
| the archive | 139 | 158 | |

Four cores and 300 MB/s then carried the peak with three acceptors dead, and blank files halved the time of syncs on busy machines. The known issues had these:

- On uplinks of 50 Mbit/s, at 1,450 orders a second, hospitals waited up to 16 s. At 20 Mbit/s and 4,500 a second, up to 119 s.
- Of 40 clients that a standby started after a power loss, 16 got no answer.
- The status forecast 13 minutes for a newcomer's copying that took 35 s.
- With starved processors, appends waited up to 112 s.
- With a bridge that was killed every few seconds, orders waited up to 323 s. [One cause is fixed](../bugs/archive/bug-lookups-verify-segments-again.md), and no whole run has been repeated.
