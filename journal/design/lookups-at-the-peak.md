# Lookups at the peak

## The problem

[On machines](roots-and-witness-on-machines.md#the-pharmacies-checks-at-the-peak), with scoped hospitals, a pharmacy's check had a p99 of 7.8 s. Even a new patient's lookup took 3.6 s.

Four cores never showed that tail: their appends were starved first. So the causes were found by reading, and by sampling goroutines and counting reads under `swap --scoped 3 --checks 100 --archive-delay 20ms` with a small retention.
**No change below was timed by itself,** and the last column says how each cause is known.

## The causes

| Cause | Change | Known by |
|---|---|---|
| A lookup held one of its key's 32 pages while it waited for the index or the archive. Slow lookups took them all | Only reading holds a page. A lookup that needs the archive begins again with a place of its own, of which there are up to 32 in place of 8 | reading, and a test |
| A scoped node first fetched outlines from its peers, only to learn that an entry was not owed | The visits show that | samples |
| It then passed on the whole chart. An acceptor has no charts, and read every entry from the archive | It passes on only the part before its first kept entry, and adds the rest | samples, and a test |
| A second acceptor then read them all again, and for a stranger so did the client's second hospital | Both give signed positions. The visits show that the lookup is out of scope, so it is still recorded | counts: 76 second opinions made no read |
| "Busy" counted as a failure. For 5 s all of the client's lookups then went to most of the acceptors | The client stays with its own node, for two seconds | reading, and a test |
| A node was silent while it passed a lookup on, so after 1 s the client asked the acceptors too | It says that it is working | reading |
| A newcomer has no index and no sets yet, and a passed lookup waited for it for up to 25 s | One more acceptor is asked after 500 ms of silence. Newcomers are the last choice for positions | samples |
| A key may look up two strangers a second, after 200. The busiest hospital's pharmacy had about five, so it ran out after a minute | The rate is at least `patients_gained_per_hour`, which the lab raises | arithmetic |
| An acceptor that had a block's outline and not its body asked its peers first | A reader of one block asks the archive first | reading |

## Signed positions

The hospital's own node asks an acceptor of another hospital while it reads the entries, and the client checks that signature. So a lookup needs one connection.
The node avoids its upstream's hospital, and the same positions then bear out a lookup that it passes on. If they are 700 ms late, the client asks for itself, as before.
The own node now chooses the second hospital. Two liars could always cut a history short, but they no longer have to be the client's choice.
That choice, and the request's wording, [let one liar hide an entry](../checks/check-lookups-and-endorsements.md) at first.

`signed_positions` is a new field, since a gateway of an earlier release passes `positions` on and compares only entries.

## Measured

The run on 32 machines was made again with all the changes, once: sixteen scoped hospitals, the peak for 150 s with replacements, and `--checks 300 --expire 175s`. The build, `1206535e`, has other changes too, and the machines were another set.

| | Before | After |
|---|--:|--:|
| checks: median; p99 | 152 ms; 7.8 s | 164; **803 ms** |
| never answered, of 45,000 | 100 | 0 |
| lookups' p99: new patients; returning ones; strangers | 3.6; 4.2; 28 s | 483; 498; 1,794 ms |
| each slot's p99 | 1.5, 1.6, 0.5, 1.4, 3.4, 28 s | 1,802, 524, 655, 401, 434, 442 ms |
| the stores sent, MB/s | 396 | 344, which is 2.3 times the log |

No answer was wrong, and no key was held back. The waits now fall as the run goes on, but **the target of 500 ms is missed**. The longest check took 14 s, and the first slot was not traced.

Before that, one machine of 32 cores ran `swap --usual --checks 300 --archive-delay 20ms --duration 32s`, before (`f2b90837`) and after in turn. **It shows no gain in the checks' p99.** The appends' own p99 was 320 ms or more, so it could hardly have.

| In ms | Checks' p99: before; after | Strangers' lookups: before; after | Appends' p99: before; after |
|---|---|---|---|
| 120,000 a second, which fills the cores; without the changes for newcomers and strangers | 11,534, 1,966, 2,294; 2,097, 3,080, 12,321 | 14,090, 10,420, 12,386; 11,469, 6,914, 11,797 | 4,620, 471, 619; 360, 487, 7,471 |
| 50,000 a second, while the host took a fifth of the cores | 9,962, 786, 934; 8,127, 1,212, 950 | 5,407, 1,565, 3,572; 4,784, 1,622, 1,319 | 4,915, 322, 350; 3,392, 447, 477 |

No answer was wrong. The last run of the first row left nine checks unanswered. The stores sent 250 to 380 MB/s more than they took in, before and after. That is more than the lookups' reads explain, and was not traced.

### The roofline

On four cores, 5,000 lookups a second leave 0.8 ms for the client and both nodes together.

| For ten entries in ten blocks | ms |
|---|--:|
| two calls and a share of a fresh head: a lookup of no entries, measured | 1.8 |
| ten commits that the client has not seen, at 50 µs a signature: with three acceptors; with seven | 1.5; 2.5 |
| thirty seeks in the charts, which were two fifths of the node's time at 100 entries | 0.3 |
| measured in all, with the few blocks' signatures remembered | 3.7 to 4.0 |

So the goal is out of reach while each lookup is a call of its own and each block has its own certificate. It needs lookups in batches, and entries that are linked by hashes to one commit. Neither was built.
On a busy machine, lookups of 0, 10 and 100 kept entries ran at 2,000, 933 to 1,001, and 219 a second.

### Twice the load

Four clients on those cores offered 2,400 lookups of ten entries a second for 10 s, where 1,000 can be served. About 760 a second were answered, and waits were normal 5 s after the load fell.
But they rose to 10 s meanwhile, and only one lookup failed as busy. The clients shared the cores, and ask again. The line for the archive has still been overloaded only in a model.

### The bridges

A scoped hospital's bridges, its node and three acceptors shared four cores of a busy machine. Each figure is messages a second over 3 or 4 s. The builds took turns.

| | `55d34d04` | `87579162` |
|---|---|---|
| HL7, new patients: one connection | 84, 92, 87 | 65, 74, 82 |
| 64 connections | 1,645, 2,358, 1,749 | 1,493, 1,647, 1,858 |
| FHIR, 32 callers, new patients | 918, 1,124, 926 | 770, 838, 841 |
| another hospital's patients | 6, 6 | 6, 7 |
| the same, with `patients_gained_per_hour = 2000000` | 6 | 340 |

The worst gap was the limit on strangers, which no setting could raise. New patients are a tenth to a quarter slower than they were, which was not traced.

## What is left

- An archived entry still costs a listing and three requests. In one run a segment's outlines were 270 KB, its evidence 31 KB and the pack 18 KB.
  A range of the outlines would not do: where a body lies follows from all the listings before it. One read needs each pack's proof stored beside its body, and a table of offsets. Both are new formats.
- The treating hospital's node has those entries in its charts. It was not asked, since a scoped node serves only its own hospital.
- A linked chart with an entry that is not owed is passed on whole. So is every lookup at a node that has no index.
- A client's lookups share one fresh head at a time, so each waits for one and a half. That was half of a lookup's time in the samples.

## The rules in full, which the manual shortens

### What a lookup proves ([conditions.md](../../docs/use/conditions.md))

Each entry comes with its receipt. That none is *left out* is the nodes' word. The Go client asks two hospitals' nodes that are [known to be members](../../docs/use/api.md#which-nodes-a-client-uses), its own first,
and joins their answers, which two liars together could still cut short. `sources` names them. A scoped key that has no answer from its own node needs most of the acceptors.
Your own node asks the second hospital at the same time, and brings back the positions in that one's index, [signed](../../docs/reference/formats.md#positions-of-a-key). If they are late, or differ from the entries, the client asks that hospital itself.
Positions include entries from before a hospital's care. For its present patient, the second node records the lookup as one in scope.
A node that has all the lookups it can serve says so at once. The Go client asks its own node again for two seconds, and then fails with `ErrBusy`.
One node's word is enough if the acceptors are all one hospital's, or if it is your own hospital's and you name it, the second does not cover those positions, or you set `OwnWord`, as the HL7 bridge does.
Without `OwnWord`, a lookup waits while no other hospital's node answers.
A gateway-only node has no word of its own, so the client passes it over. Any other caller gets from it the word of an acceptor of the caller's hospital, or of two hospitals.

`complete_from` says where the answer starts. It is later than you asked if the index does not reach so far back, or if one of the key's entries has been discarded.
If two other hospitals' nodes differ on it, the Go client asks a third. When it is later than you asked, `Update` fails, and so does `kestrel lookup`, which then gives no mark:
repeat it with `--from` if the earlier entries cannot matter. JSON, gRPC and Python get `REASON_GONE` unless they set `partial`. A caller of Go's `Lookup` must check it before using the mark.
Entries that are in neither the node's [charts](../../docs/use/conditions.md#charts) nor its blocks are fetched from the archive, for up to eight lookups at a time, and fewer while the store is slow. Others wait in line, and get `REASON_BUSY` at once while the first has waited a second.
A node tells the Go client that it is working while its store answers, and the client asks another node only after a silence, or after 5 s.

An index that is behind makes a lookup wait and then fail with a retryable error. So does [a new one](../../docs/use/conditions.md#a-new-node) that does not yet reach back far enough.
