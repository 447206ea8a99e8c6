# Links in the bridges and the consumers

A merge was refused. A search of the surviving number then showed no warfarin, and a conditional order of apixaban landed. [Links](links.md) give a lookup the whole chart. These are the choices above that.
The options that were not built were only reasoned through, and no rate was measured.

## A refusal must outlast an undo

Both bridges promise that no copy of a refused request lands. That rested on the entry in its way, which an undo can now take out of the chart. A condition is safe, since the undo fails its mark.

| Option | |
|---|---|
| `AR` or 503 for any refusal on a linked chart | True, and it stops the sender's queue |
| Refuse a message that arrived before an undo | A bridge does not know the log's length at an arrival |
| **A note, and then a second look at the chart** | Built. If no undo came before the note, the refusal is final. A copy that meets the note cannot tell that, so it gets `AR` or 503 |

Two refusals rest on the lack of a link, and have no note: an undo of no link, and a dispense that names another key's order. The sender's next step is to link and resend, which a note would block.

## A late undo

The log never remakes a link that was undone, so a resent merge is harmless. A resent A37 is not: a person may have linked the pair again. A merge is not stored, so no digest knows its resend.
Its hash in the undo's payload would need the archive, and would miss an undo that found the pair parted already. So a note ties each undo to the record that it first met.
A delivered A37 that comes back is known by its position.

## Consumers

| Option | |
|---|---|
| Shard by chart | A link would move a key between shards, and every place would need a new format |
| Stop all shards at a link | One refused entry of any patient would stop all |
| **Each half waits for the other key's earlier entries** | Built. It needs no new field: another instance's place is in the record. That has only the positions of waiting entries, so they are read for their keys |

A half waits only for earlier entries, so the earliest can always go. Python's reader stopped for all shards once its backlog was full, which could have starved the shard that a link waited for. It now stops only for a queue that has entries, as Go's does.
Order between two linked keys is not kept after the link. That would serialise their shards for good.

## Smaller choices

- A link goes out as one A24, on its first half. A merge could not be undone at the listener. A24 has no NTE, so the request for a review is in a Z segment.
- A batch looks up the chart of each key first, so that it keeps one patient's order across her keys. That costs a batch of several keys one commit, and one lookup for each key.
- `Patient.link` is `seealso`, since the old number stays in use.
- A bridge links keys on which its hospital has not written, since a registry's merge comes before the first order.

**A wrong guess.** The FHIR cache first started afresh only if a lookup began after position 0. A chart whose last entry is at 0 begins there too, and would have kept half a chart.

**Tests.** `TestAnHL7MergeMakesOneChartUntilItIsUndone`, `TestAFHIRLinkMakesOneChartUntilItIsUndone`, `TestLinksAreDeliveredInTheirPlaceByEveryFeed`, `TestRacingBridgesNeverGiveALinkedChartTwoAnticoagulants`, `TestLinksKeepTheirOrderThroughRefusalsAndFailovers`.

## The rules in full, which the manual shortens

### Merges ([hl7.md](../../docs/use/hl7.md))

Both identifiers must be of `--authority`. With `--any-authority` they must have one assigner. A merge of only your own record numbers gets `AE`, so have the engine keep those from the bridge.
The link's user is EVN-5 and the sender, and its reason is the event and the control id. The patient's other hospitals are given both.

| Answer | When |
|---|---|
| `AA` | every pair now stands as asked, or did already. MSA-3 gives the position, and **asks for a review**: the two charts may have orders that conflict |
| `AE` | a pair was linked before and undone: that takes `kestrel link --again`. Or the system may not link, or has used its daily count; the chart would have over 8 keys; an A37 names no link, or is a resend from before the link that stands |
| `AR` | it is not settled. Send it again: no pair changes twice |

Each pair is tried, in order. So after an `AE`, **the other pairs stand**, and MSA-3 says which. `kestrel_hl7_merges_refused_total` counts each `AE`.

While keys are linked, the bridge judges conditions, control ids, cancellations and a batch's order by the whole chart. So an order under one key may be cancelled under the other.
A condition needs a mark from `kestrel lookup`, which then begins with `L`. After an undo each key is judged by its own entries again, and delivered marks serve again.
A message with no condition that got `AE` while its patient was linked stays out after the undo, with `AR`. If it still stands, give it a new control id.

### Merges ([fhir.md](../../docs/use/fhir.md))

While identifiers are linked:

- A search of either gives the resources of both, and its ETag looks like `W/"chart-L5120"`. Criteria and identifiers are matched in the whole chart.
- Resources keep their ids and their `subject`, in updates too. A dispense may name the other identifier's order. One that got 422 for that may be sent again once they are linked.
- A Patient has a `link` of type `seealso` to each other identifier. It has nothing else but the shared identifier, which is its id. One with no entry gets 404.

A link or an undo fails every earlier ETag, of searches and of resources, and later pages of an earlier search get 410.
A write with no condition that was refused while its patient was linked stays out after the undo, with 503. If it still stands, give it a new `Idempotency-Key`.
