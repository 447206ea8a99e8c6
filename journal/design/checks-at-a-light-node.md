# A pharmacy's check at a light node

## The problem

A light node passed every lookup on, and left every mark to the acceptors, whose window is ten seconds of the peak. A Go client did not even ask it.
Its feed has each entry of its hospital's patients, but says nothing of what came before the hospital's care, nor of links that were made by then.

## What was built

At a patient's first lookup after the hospital's first entry, most acceptors give the chart and the positions that the feed may lack. The node saves that as a *settlement*.
`internal/light/charts.go` says how long one holds. Lookups, briefs and old marks are then answered from the store.

| Choice | Not chosen | Why |
|---|---|---|
| short rows by key, in a database of their own | rows among the entries | keys arrive at random, so every flush would overlap every file of entries |
| the rows follow the node's views | write them with each page | the feed waits for nothing, and only witnessed blocks get rows. A restore makes them again, and so voids every settlement |
| a settlement lapses with the hospital's last entry before it | follow the scope from entry to entry | the horizon never falls, so one comparison shows that there was no gap. It costs one more question for each patient and period |
| the acceptors are asked by `Lookup`, for positions | a new call, and a new signed kind | a question about a stranger's mark tells of that stranger, so it must be limited and recorded, as a lookup is. Each connection is pinned to its acceptor's key |
| they are asked only about the time before the hospital's first entry, or the chart's last change | about the whole chart | that is usually no entry, and one call |
| the packer holds one writer for a verdict, and keeps the verdict in the entry | wait before the packer | a stream has all of a client's writers. And an entry may be signed again |
| with no verdict the mark stays as it is | fail the call | the acceptors then judge it, or call it too old, as with an index that is not ready |
| the node asks what is discarded, at most every 2.5 s, and only while it has lookups | void every settlement at each discard | a log that discards does so all day. A chart with a discarded entry is passed on, within 5 s. Each question costs a block |
| digests are made from the payloads at each lookup | a table of digests | the payloads are all here |
| a node says itself that it is light, in its list of members | take an acceptor's word | that word makes a client trust the node as it does a scoped replica |

## Wrong guesses

- **That a node whose feed lags cannot tell whether a mark is old.** The first draft then drew a barrier for each conditional append. Its packer's receipts say how long the log is, so only the first after a start does.
- **That a small first entry would be discarded with the rest.** A test waited for that through 290 MB of orders, with a retention of 8 MB. With a first entry of 32 KB it took 20 MB. The small one rides in its block; that was not traced further.

## Measured

`BenchmarkLookupsAtAHospitalsNode` has the whole cluster and 32 callers on four cores, of a machine with a load of 40 to 60. Entries have 1 KB, and each of a patient's is in a block of its own.
"Proofs" is the plain call for selections. "Verified" is the Go client's fresh lookup at a named node. Each cell is lookups a second, and in brackets ms of processor for all concerned.

| | 10, proofs | 10, verified | 100, proofs | 100, verified |
|---|---|---|---|---|
| light, at first: three runs | 1,563 to 2,355 (1.4 to 1.7) | 616 to 1,164 (2.6 to 3.3) | 311 to 373 (8.6 to 9.8) | 224 to 242 (13.9 to 14.6) |
| light, with one seek for a block: three runs | 1,312 to 2,292 (1.4 to 1.7) | 513 to 1,183 (2.7 to 3.6) | 330 to 566 (6.6 to 8.1) | 152 to 296 (12.0 to 14.5) |
| the old form: one run, beside the best of those | 2,574 (1.3) | 1,257 (2.4) | 427 (8.8) | 256 (14.4) |

**The goals of 5,000 and 500 are missed,** but for one run of 100 with proofs. The two forms are alike.
At first, putting commits together was 45% of the node's lookup: it made three seeks for each block, and decoded all its positions to get a signature. Ending that saved an eighth for 100 entries, in the two pairs of runs that took turns, and nothing that shows for 10.
What remains is seeks for each entry, and the call itself. [Batches, and entries linked to one commit](lookups-at-the-peak.md#the-roofline) are still the way.

## What is left

- A block has a commit only at the end of the feed's page. So an entry that came while the node caught up has a proof of up to several hundred headers.
- Entries from before the hospital's care are fetched at each lookup that covers them. A linked chart that has one is passed on whole.
- The blocks that a node keeps [from its old form, or from before a gap](becoming-light.md), have no rows. So just after an upgrade every lookup is passed on, and those entries always are.
- A chart is settled only by a lookup of a key that the hospital has itself written on.
- Settling takes a majority with one answer. While most acceptors are still building their indexes, a lookup waits 3 s for that, and is then passed on.
- Old marks on strangers who have entries since count against the node's limit on lookups out of scope.
- No test overflows the acceptors' window. The tests have the node judge every mark, and read the mark that it signed.
