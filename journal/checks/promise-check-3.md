# The promises, checked from outside a third time

An independent check ran [`outside/run`](../../outside/README.md) against [the 62 promises](../../docs/reference/promises.md), at 9327c12. It changed no product code, limit, scenario or rule.
It had 8 of 32 cores, which other work shared, at a load of up to 270. Each seed was run once. Later commits were not checked.

**The fifteen scenarios broke nothing. New ones for the runbook broke 46 and 59.** Both bugs were waits, and both have since been fixed. No run lost an entry outside a recovery, or gave a wrong answer.

| Run | Appends | Result |
|---|--:|---|
| `outside/run 302` | 872,743 | 40 held, none broken, 22 not exercised |
| `outside/run 303 moves anchors revocations` | 91,258 | none broken |
| `outside/run 304 gateways failing-reads all-moved` | 83,923 | **59**, in `all-moved`: [no anchor once every node has moved](../bugs/keys/bug-no-anchor-after-moves.md) |
| `outside/run 305 anchors revocations moves gateways failing-reads` | 154,038 | none broken |
| `outside/recoveries.py`, seeds 1 to 3 | about 33,000 | 42 held in nine recoveries. Their slow reads led to **46**: [old reads wait for a dead spare](../bugs/storage/bug-old-reads-wait-for-a-dead-spare.md) |

Power cuts still undo writes: 68 with seed 302, of which 40 were in `blackout`. Full disks refused 27. The self-test noticed all 79 spoiled records. No planted bug was run.
The harness of seed 302 differed from the first one only in [its port](promise-check-1.md#what-the-port-changed), which includes the HL7 listener's allowance for new control ids. **By its letter, 56 is still broken.**

## The new scenarios

They had 25 spells of anchors, 12 revoked nodes, 6 revoked readers, 23 moves, 4 vouches and 37,696 failed reads. Under those, the usual rules held, also through gateway-only nodes (34).
Each revoked reader's read ended, and no node gave it a fresh one (40). `kestrel actions` had each replacement (62). The check wrote these events itself, and their few rules have no spoilers in the self-test.

In each recovery, nothing below the stated position was lost, running clients ended, the receipts of lost entries did not pass `verify --era`, and resends got true positions.
With seed 1 the script first demanded "no fork" of an audit that was given abandoned receipts. That rule was wrong: [the threat model](../../docs/design/threat-model.md#recovery) says that this is a fork, marked as recovered.
It now demands that mark, that no one is named, and no fork in what was kept. The audit's advice to add more receipts is of no use there, since nobody lied.

Still untried from outside: liars, hostile keys, wrong clocks, expired certificates, S3, lost renames, age and speed.

## What the documents promise less than at 0ec0944

The check compared the README, SECURITY.md, the Python package's README and the guides, but not the figures and benchmarks. The README's own list of promises is unchanged.
It restored what SECURITY.md had dropped: the list of what counts, that a liar cannot prevent its replacement, that operators' actions stay in the log, and that the status reports an archive which allows deletes.
These remain. [Each is judged below](#which-of-those-are-bugs).

| At 0ec0944 | Now | Recorded in |
|---|---|---|
| HL7 delivery is in the log's order (56) | if the listener refuses a message three times, or is silent for 30 s, other patients' messages pass it | [hl7-delivery.md](../design/hl7-delivery.md): the price of not stopping for good |
| the console never asks for an entry, and a payload in it is a weakness | with a profile that may read, it shows payloads to whoever has its address | the changelog, as a feature |
| the log remembers 131,072 dated writers of each system, and 393,216 of a hospital | 160,000 of a hospital; a system is sure only of its share of 40,000 | [chunks-and-bounds.md](../design/chunks-and-bounds.md) |
| a client looks keys up at its own hospital's node | if it reaches no acceptor, it must name that node | [one-nodes-word.md](../design/one-nodes-word.md) |
| a refusal comes with its proof (26) | over gRPC, one of over 5,000 bytes must be asked for again | [bug-empty-mark.md](../bugs/client/bug-empty-mark.md) |
| acceptors scrub the archive at up to 4 MiB/s | at 2 MiB/s between them | [archive-copies.md](../design/archive-copies.md) |
| one key may append 384 MiB a second | 256 MiB, by default | [fair-shares.md](../design/fair-shares.md) |

Two new caveats admit what was never kept. A caller that gives no link is kept in order only within one call or stream (44, 58; [links.md](../design/links.md)).
And two readers' folders do not decide an audit if one began at an anchor after the fork (17, 36; [nodes-keep-commits.md](../design/nodes-keep-commits.md)).

## Which of those are bugs

Each was read against the wording of the 62 promises.

| What | Verdict | Why |
|---|---|---|
| An audit across an anchor | Breaks 17 and 36. Since then [partly fixed](../bugs/blame/bug-two-readers-across-an-anchor.md) | The false promise is in a charter that neither reader need ever have been sent, so no auditor can do better with what they hold. Every new client would have to fetch and keep the whole lineage, which anchors exist to spare it (61). That was not tried. The audit says that it is not decided, and what to add |
| A caller with no link | Breaks 44. Open: `TestKnownBugANewCallWithNoLinkLandsBehindAnotherLife` | Two lives of a writer send different entries as number 2, and the same one as 3. The two calls for 3 are the same bytes, so a node must take both or neither. Taking neither refuses every caller that gives no link, against 58 |
| HL7 messages pass a refused one | Breaks 56. Open: `TestKnownBugOtherPatientsPassARefusedMessage` | 56 forbids both a change of order and a stop for good. If a listener never takes some message, one of them must happen, and no bridge can tell "never" from "not yet". [The choice](../design/hl7-delivery.md) keeps each patient's order |
| Payloads in the console | Neither a broken promise nor a fix's cost | 41 names errors, logs and metrics. The console shows only what its profile may read (40), when the viewer looks a key up. SECURITY.md's list is narrower for that feature |
| Writers remembered | The cost of bounding the state, [recorded](../design/chunks-and-bounds.md) | 30 gives no number. A forgotten writer is still refused, and never taken for a new one |
| Lookups by a client that reaches no acceptor | The cost of not believing a released node, [recorded](../design/one-nodes-word.md) | It gets an error, and no answer that 27 forbids |
| Large refusals over gRPC | The cost of fitting in trailers, [recorded](../bugs/client/bug-empty-mark.md) | The refusal is the same, and a second call gives the proof that 26 asks for |
| The scrub's rate | The cost of reading less from the archive, [recorded](../design/archive-copies.md) | 32 and 35 give no rate |
| One key's limit | The cost of keeping 41, [recorded](../design/fair-shares.md) | It is a setting, and twice the peak of 16 |

## The verdicts of seed 302

```text
promise  1  held           one fixed position                     876539 acknowledged appends read back
promise  2  held           one log at every node                  876539 positions
promise  3  held           survives crashes and power cuts        84 nodes killed
promise  4  held           survives replacements                  26 changes of members
promise  5  held           reads are unbroken and true            876539 positions
promise  6  held           fresh reads are fresh                  5047 fresh reads
promise  7  held           appends go on during replacement       28 changes of members
promise  8  not exercised  a dip of at most 10%
promise  9  not exercised  no stall while terabytes are copied
promise 10  held           no quorum: delayed or retryable        3952 appends sent with no quorum
promise 11  held           nothing silently dropped               876539 appends
promise 12  held           never reordered                        876539 appends
promise 13  held           a resend makes no second entry         876539 appends
promise 14  held           leavers retire safely                  32 leavers erased
promise 15  not exercised  takeover in milliseconds
promise 16  not exercised  120,000 appends a second
promise 17  not exercised  a fork names a liar
promise 18  not exercised  evidence can be verified
promise 19  held           no honest node is named                15 audits, all with no liar
promise 20  not exercised  evidence outlives replacement
promise 21  not exercised  evidence outlives truncation
promise 22  not exercised  batches keep blame precise
promise 23  not exercised  1,000 machines
promise 24  not exercised  Matchmaker Paxos, signed and chained
promise 25  held           one winner of a race                   1053 lost races
promise 26  held           refusals are true and final            2403 refusals
promise 27  held           lookups are whole and fresh            6109 lookups
promise 28  not exercised  old marks work
promise 29  held           receipts verify offline                176 true and changed receipts
promise 30  held           resends get true answers               886 resends
promise 31  held           lost disks, an old disk, a vouch       18 disks and vouches
promise 32  held           damage is mended; no node ends         111 flipped bits and refused writes
promise 33  held           the cluster heals                      66 waits for health
promise 34  held           replicas serve the one log             13 whole reads at replicas; no gateways
promise 35  held           the archive loses nothing              21000 entries read with no cluster
promise 36  not exercised  clients keep enough evidence
promise 37  not exercised  no one writes as another
promise 38  not exercised  no liar makes a fresh read stale
promise 39  not exercised  a fork halts honest nodes
promise 40  not exercised  keys have only their rights
promise 41  held           no shutting out; no payload in logs    145 logs searched; no hostile keys
promise 42  not exercised  a new era after a disaster
promise 43  held           every writer gets on                   874995 appends
promise 44  held           no entry without the one before        2118 entries of writers that crash
promise 45  held           no reader is stuck                     224 long reads
promise 46  held           every node serves the whole log        77 whole reads
promise 47  held           the archive is not the only copy       2 archives lost
promise 48  held           the status is true                     55 statuses during long faults
promise 49  held           exit codes are true                    17 commands; no fork
promise 50  held           discarding is declared                 4 reads told where the log starts
promise 51  not exercised  disks stay within retention
promise 52  held           errors and last numbers are true       482 conflicts and last numbers
promise 53  not exercised  nothing behind a refused condition
promise 54  held           filtered reads are true                300 reads by key
promise 55  held           HL7 in                                 559 well-formed messages
promise 56  held           HL7 out                                559 deliveries
promise 57  held           the Python client                      532 appends; no reads
promise 58  held           the JSON API                           946 appends
promise 59  held           the guides work and are safe           15 clusters set up by the deployment guide
promise 60  held           rolling restarts                       5 restarts; no versions
promise 61  not exercised  age does not stop the log
promise 62  not exercised  operators' actions are kept
recorded: 872743 appends, 28 changes of members, 246 commands, 4289 conditional appends, 316 long reads, 6536 lookups, 6555 short reads, 1274 statuses, 3258 tries with reused numbers
```
