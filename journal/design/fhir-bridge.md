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
