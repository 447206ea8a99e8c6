# A newcomer follows the manual

An independent check, by a model, followed only the documents, with real processes on loopback. The first task ran just before the auditor was merged, and the rest at `26112fd5`.
**The manual was enough**, after two wrong tries that the errors explained. The times are of scripted commands, and leave out reading.

| Task | Time | Outcome |
|---|--:|---|
| Build, the demo, and the README's cluster | 51 s | As written |
| Found three acceptors, a folder archive and a scoped replica; append, verify, read, look up, `access` | 22 s | One wrong try |
| Enrol an auditor, and follow the log | 4 s | The page's command failed. The auditor was refused reads, lookups and `access` |
| Replace an acceptor during 600 appends | 15 s | Released in 0.5 s. Another hospital read all 600, in order |
| Find three rules' files | not timed | `ask/tally.go` and `paxos/release.go` were right. For what a hospital is owed, the documents named only a package |

| Stuck or misled | Now |
|---|---|
| **After a few `kestrel access` in a row, the status advised shutting the operator out.** One search took 1,000 of a burst of 1,250 calls | Searches have an account of their own, at the same rate. A key is named once 5 s of them are queued. `TestAskingWhoWasGivenSeveralPatientsIsNotNoise` failed before |
| The guide gave no address for a folder archive, and a plain path is refused | It gives one |
| The guide never added a hospital's node or named a patient, so its order reached no other hospital | It does both, with a lookup and `access`. Its test runs those commands |
| The auditor's page skipped `join`, and looked for genesis in the wrong folder | Mended |
| The runbook's `revoke OLD` takes two operators for another hospital's node | Said |
| `consortium enrol --help` lacked the right `scoped` | Added |
| The README, SECURITY.md, two promises and the pages on storage, consumers and FHIR gave every node or reader the whole log. The glossary lacked *scoped* and *auditor* | Mended |

**Left open.** A leaver that was revoked straight after SIGTERM, without waiting for its exit, left a `MISSING` line in every later answer of `access`, even for a patient first written afterwards.
A second leaver, stopped and not revoked, left none. The runbook now says to wait. Also, a refused `access` names a gRPC path instead of the command.

Not tried: systemd, a bucket, the bridges, and a fork under the watcher.

## The earlier check

An independent reader, a model, followed the README and the pages that it links, at `0937f398`, on one busy machine over loopback. Every command that was tried worked.

### What was tried

| Task | Outcome |
|---|---|
| The README's cluster commands | As written, in another folder |
| The deployment guide's steps 1 to 6 for three hospitals, with MinIO, static keys and the runbook's policy | Healthy. A member was replaced, and `archive read --receipt` gave the entry |
| `consortium invite` with the store's administrator's keys | Refused with exit code 2, and the cure |
| All three nodes restarted, one with an erased disk | The log waited with every node up. The status gave `kestrel vouch n1 n2`, which worked |
| Finding two rules in the code, from the documents | **Failed.** Both took a search of the source |

Not tried: systemd, the demo, the Go and Python examples, the HL7 bridge, and a cluster with nodes of 0161e2d.

### Where the reader was misled, or had to guess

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

### Figures that left the manual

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
