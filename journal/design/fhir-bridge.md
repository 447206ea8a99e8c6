# A FHIR server with no database

A stock FHIR client expects ids, versions and searches. The log has only keys, lookups and conditions. Bridges may die at any time, and a scoped key may read only by a patient's key.
All figures are from three cores of a machine whose load average was 150 to 900, so compare them only with their neighbours.

## Finding a resource by its id

| Option | Verdict |
|---|---|
| The id is the entry's position | Not known until the entry lands, so the payload could not hold it. It also needs a read by position, which no access record could tie to a patient |
| A second entry, keyed by the id, points to the patient | Allows clients' own ids. But it doubles the appends, is not atomic, and each pointer would count as a patient of a scoped hospital |
| **The id holds the patient's key and the request's hash** | Chosen. It costs PUT-to-create, limits identifiers to 51 characters, and puts them in URLs |

Only the last was built. Its first form was `KEY-HASH`, but another server's `RX-20270104001` then read as an order of patient `RX`, and its dispense would be refused. The joint is now `.k`.

## What If-Match means

One condition for the whole patient would fail a stock client's update of order A because order B was written. One for each resource would not stop two hospitals from ordering two anticoagulants.
So there are both: a resource's ETag is its version, and a search's ETag is the log's mark. Either way the append itself is conditional on the bridge's own lookup.
A version has the era in it. Otherwise a restore that loses version 2 lets another version 2 match the lost one's ETag.

## Refusals that stay true

A copy of a request may lie in a paused bridge, so no later entry may lift a refusal. That ruled out `If-None-Exist: status=active&code=…`, which a cancellation would lift,
and made criteria match any version. A denied key gets 503 on a write, since another bridge's key may have sent the first copy.

Two cases cannot be decided from the bytes, and need `Idempotency-Key` or `If-Match`:

- Two identical conditional updates: a resend, or a race? From one hospital they are a resend. From two they are a race, since two pharmacies must not both win an order.
- An unconditional update that equals an older version: late, or meant? Applying it could undo a hold, and answering 200 could lose one. It gets 409, which says that it is in the log.

## Checking resources

| Option | For an order of 1 KB | Also |
|---|--:|---|
| `github.com/google/fhir/go` 0.7.4 | 114 to 154 µs | a program that does nothing else has 36 MB, and takes 44 ms to start. Every node and command would pay that |
| `samply/golang-fhir-models` 0.3.2 | not run | its structs have no `contained` and no primitives' extensions, and `status` is any string |
| **A table of the standard's elements, and a walk** | 17 to 19 µs | 40 KB; no FHIRPath invariants |

The table is generated from npm's `fhir`, which is also the validator in CI, so the two could share a mistake. `@medplum/core` 3 has definitions of its own, and passed the same 18 answers once, outside CI.
HAPI and Python's clients could not be installed on that machine. The tokens come from `jsontext`, because `encoding/json` takes a repeated `status` and invalid UTF-8 without a word.

## Speed

The floor for an order is one HTTP exchange and one verified append. On the same cores the HL7 bridge took 2,570 new patients' messages a second when this one took 2,150 to 2,260, and at another time 3,740 to this one's 2,180.

| Change, by itself | Gain |
|---|---|
| Write JSON by a type switch, and not by reflection | 12 to 18 µs became 4 to 5. Kept |
| Pool buffers and decoders | 268 to 302 µs an order became 264 to 285. Noise, and removed |
| `GOGC=300` | 264 to 285 µs became 242 to 260, for 170 MB more. Not set |
| Cache hashes for writes, and evict one chart at a time | 55,000 orders for 5,000 patients: 590 and 800 a second became 3,800. The cache's limit was doubled with it |

**The wrong guess** was that a p99 of seconds was the busy machine. Timing each step showed a cliff at 34,000 orders: the cache's two generations turned over, and each order read its patient again.
Some stalls remained afterwards (1,220 and 1,570 a second, and two runs were cut off). The one that was timed was in the append, while the machine's disk was under pressure.

**That only moved the cliff**, to about 700,000 entries. A patient who is not cached costs 0.35 to 1.8 ms for each earlier entry: 169 and 57 orders a second with ten each.
It was least where blocks were small, so the node's reading of a pack for each entry is the likely cause, but that was not profiled.
The HL7 bridge escapes through [digests](hl7-digests.md). The same would serve here: the id, version, two hashes, identifiers and whether it has ended. It needs a new kind of stored digest,
which a released HL7 bridge would take for an HL7 message, so it was not done.

## The rules in full, which the manual shortens

### Requests ([fhir.md](../../docs/use/fhir.md))

Each error is an OperationOutcome that names the cause. A refusal rests on the request's own bytes, or on an entry that stops every earlier copy too. So **a hospital's bridges need the same flags**.

The bridge checks elements' names, types, cardinalities and required codes, and that a narrative has no script. It checks no profile, terminology or other invariant, and nothing clinical.
The log may hold a write that these checks refuse, such as a dose with a comparator. It can be resent, and an update may keep the top-level element at fault unchanged.

### Patients ([fhir.md](../../docs/use/fhir.md))

An entry's key is the patient's identifier, spelt as [the HL7 bridge](../../docs/use/hl7.md#taking-messages-in) spells it. **Give `--system` the URI of the identifier that the HL7 bridges have as `--authority`.**
Give the flag again for another URI of the same identifier, such as its OID.
The bridge does not start without it, unless it has `--any-system`, which is for clients that give no identifier or id but the shared one.

| `subject` has | With `--system` | With `--any-system` |
|---|---|---|
| `identifier` | counts if it has that system | counts |
| `reference`: `Patient?identifier=SYSTEM\|VALUE`, or a contained Patient | likewise | counts |
| `reference`: `Patient/ID`, alone or in a URL | counts only with `--patient-ids`, since an id is usually one server's own | counts |

At least one name must count, and all that count must be the same. Otherwise the answer is 422. With `--any-system`, two hospitals' record numbers can clash.
A search by `SYSTEM|VALUE` then leaves out resources that have the number only in another system, and warns of them.

The identifier is printable ASCII with no blank. Case and leading zeros count. It may have 51 letters, digits and hyphens, and any other character takes three of those places or more.
That is because **a resource's id holds its patient's identifier**, as in `9434765919.k7qh2m4xwz3b`. So treat ids and URLs as patient data.
No update changes a resource's patient, and a dispense may not name another patient's order, unless the two are [linked](../../docs/use/fhir.md#merges).
A contained order gets 422 unless its `subject` shows the same patient: by a name that counts, or by an identifier or a reference that the resource's own has too.

### Conditions ([fhir.md](../../docs/use/fhir.md))

An HL7 message, or an entry in another format, may be about any of the patient's orders. So it changes each one's ETag and `meta.versionId` in reads and searches:
`2-5120` is version 2, with such an entry after it at position 5120. Another resource's write changes neither.
An update with the ETag of a version or a resource that is not there yet gets 503, since a copy of it could land once that has come.

A search's ETag is also its Bundle's `meta.versionId`. Its number is a [mark](../../docs/use/conditions.md), so one from `kestrel lookup` serves too, after `chart-`.
It covers the whole patient, whatever the search chose. If you decide on several searches, give the first one's ETag.

`If-None-Exist` and a conditional PUT take `identifier` or `_id`. They match any hospital's resource of the same patient that has ever had it.
Percent-encode the criteria, in UTF-8. If the resource has identifiers, `If-None-Exist` must name one of them.
So must a PUT that matches nothing, or it gets 503. One whose criteria miss its identifier by an unescaped plus gets 400.
**If nothing matches, and the patient's history lacks its start, the answer is 503**: the resource may be an old one that was cancelled.
That happens only with [a short index](../../docs/use/conditions.md#old-stretches). Then POST a new order with no criteria, or add `partial=true` to them.

After a restore, new versions look like `1.3`, one with a later HL7 message like `2-1.5120`, and ETags of searches like `chart-1.5120`. A restore or a fork stops the bridge. After a restore, start it again.
An update of an unknown id then gets 503 and not 404, since the resend of a lost resource has the same id.

### Resends ([fhir.md](../../docs/use/fhir.md))

- Before a write with an `Idempotency-Key` is appended, [a note](../../docs/use/hl7.md#notes) claims the key for its patient, for `--resend-window` entries. A second note, sent with it, shows whose the claim was once the log has discarded it: any other patient's write then gets 503, and needs a new key. So such a write takes three entries and two commits.
- Another POST with the same identifiers as one of your hospital's resources gets 409, unless the two have different `id`s. So does one that repeats another hospital's resource, and is no resend.
- Once a resource has been cancelled, stopped, completed, declined or entered in error, an update that leaves it open needs `If-Match`. So a late update cannot undo a cancellation.
- A refusal that could outlast the entry in its way, or rests on none, is recorded in [a note](../../docs/use/hl7.md#notes). So every refusal holds for at least half of `--resend-window`, if the index covers that. A refused write whose note the log has discarded gets 503, and needs a new `Idempotency-Key`.
- If the log cannot show the patient's entries over the last `--resend-window` entries, by default 10 billion, a create gets 503, as does an update with no `If-Match` of a resource that began before them. So does a read of a resource whose versions are all beyond [a short index](../../docs/use/conditions.md#old-stretches).
- A create also gets 503 if its `authoredOn`, or the later of `whenPrepared` and `whenHandedOver`, is earlier than a short index reaches, since it may be a resend. If it is new, send it with a search's ETag. **A resend from beyond a short index that has no such time is stored again.**
- To update a resource that is out of reach by its id, the bridge reads the log back to it. That can take many resends, each of which goes on from the last. A scoped key gets 503 if it meets an entry of the patient that it is not owed.

### In the log ([fhir.md](../../docs/use/fhir.md))

Each version is one entry. Its payload is the whole resource, with its `id`, `meta.versionId`, and a tag `urn:kestrel:request` by which a resend is known. A POST's own `id` is in the tag `urn:kestrel:sender-id`.
A later version has the first one's request in `urn:kestrel:created-by`, unless its id ends with that.
[Consumers](../../docs/use/consumers.md) can pass it on as it is.
In an answer, `meta.lastUpdated` is the entry's time, and the tags `urn:kestrel:hospital` and `urn:kestrel:position` come from its receipt. Any hospital may update any resource.

A payload that is appended by other means is a version only if its number is the resource's highest yet, and it would not reopen a resource that has ended in a later era than its own.
Otherwise a search warns of it. So send an update that a restore has lost through the bridge, with the ETag of a new read.
With no ETag such a payload gets 409 if the resource has been updated since the restore, unless it ends the resource.
If the history lacks its start, and no bridge's version comes before it, that cannot be told: a search warns of it too, and a request for the resource gets 503.

That no entry is left out is [two hospitals' word](../../docs/use/conditions.md#what-a-lookup-proves) for a read, and for a write that is answered with the current version. Whether to append rests on your own node's.

### Security and limits ([fhir.md](../../docs/use/fhir.md))

With a scoped key it keeps a read only while that is unfinished, and for the same user and purpose, so that a node records all that each reader is given.

### Speed ([fhir.md](../../docs/use/fhir.md))

The goal is 5,000 orders a second. **It was met only for patients whom the bridge has cached, and is missed by far for those whose history it must read.**
All of each run shared three cores of an overloaded Xeon machine: the nodes, the bridge and the senders. Runs in which the machine's disk stalled were slower still, down to 1,200 orders of 1 KB a second.

| Creates a second | Three acceptors | Seven acceptors |
|---|--:|--:|
| 1 KB, for 5,000 patients in turn | 6,300 to 6,600 | 3,400 to 3,800 |
| 1 KB, each for a new patient | 3,500 to 3,600 | 2,100 to 2,300 |
| 1 KB, each for an uncached patient with ten entries | | 57 and 169 |
| 1 KB, all for one patient | | 130 to 240 |
| 100 KB; 1 MB | | 300; 43 |

These runs gave no `Idempotency-Key`, and made no lookup of notes. A write makes one if it has a search's ETag, or if the index is short.
An order of 1 KB costs the bridge 0.24 ms of a core, or 0.37 ms with a new patient's lookup.
With 5,000 entries in a history, a bridge's first search and first write took 2 to 3.5 s each, and later ones under 10 ms. A request that runs out of time gets 503, and its resend reads on from there.

The last column is from `go test ./cmd/kestrel -run '^$' -bench NAME -benchtime Nx`, with `FHIRCreate/1KB` at 40000, `FHIRUncached` at 2000 and 1000, `FHIRHistory` at 5000,
`FHIRCreate/100KB` at 2000 and `FHIRCreate/1MB` at 200. The sender for the other column is not in this repository. [The journal](fhir-bridge.md) has the reasons for the design.
