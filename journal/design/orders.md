# One model of an order

**The problem.** A trial as a new user found that nothing could say what a patient is taking. One HL7 message made every plain FHIR search of its patient get 409.
With `partial=true` the answer was `total: 0` beside active warfarin. A dispense and a change of a cancelled order both got `AA`.

**The choice.** `internal/orders` holds the states, HL7's codes, the matching of order numbers, and a book that folds statements into orders.
The FHIR bridge and `kestrel chart` fill the book from whole messages. The HL7 bridge fills it from digests, so it still needs no archive. Only the chosen options were built.

| Question | Chosen | Not chosen |
|---|---|---|
| An entry that cannot be read | a warning, and a resource with the status `unknown` that matches any search for active orders or for a drug | 409, which no standard client gets past. A warning alone, which [stock clients ignore](../bugs/fhir/bug-search-left-out-hl7-orders.md) |
| A wrongly mapped dose | the sender's own words, with the original. A structured dose only if it is the whole of one dose | mapping timings and units, where a slip looks like a true dose |
| Order numbers of two hospitals | never matched | matching them, so that one hospital's cancellation of its number 7 would hide another's warfarin |
| A refusal, once the number is placed again | a note, and `AE` only if the order has still ended after it | never lifting the refusal, which would stop every dispense of a sender that changes orders by placing them again. With no note, a paused copy lands after its `AE` |
| A dispense that has happened | taken with a mark | refusing it always, which leaves no way to record it |
| An end by ORC-5 alone | a list at the end of the digest's word, absent if empty | reading the entries, which may need the archive |

## The mapping

It follows the tables of HL7's v2-to-FHIR project at `873b331b`: order control, order status, ORC, RXO, RXR and TQ1. Those have no RXE or RXD, which are read like RXO. It departs in these:

- `CA` and `HD` are requests, and the table leaves the order active. The log takes no replies, so they count as done, and "unable to" undoes them. `RQ` ends an order, as the bridge has always had it.
- `DF` and `FU` are about refills, and end nothing here.
- The table lets ORC-5 overrule ORC-1. Here a cancellation, a hold or a release wins, since a request may quote the old status.
- A dose with no maximum is a quantity. A range with only a low end reads as "at least".

## Tried

- All 12 pharmacy and order samples of Microsoft's FHIR-Converter, and 44 messages from the tests of LinuxForHealth's converter. The bridge refuses 24 of the 44, for a missing control id, patient or header.
  The other 32 gave no unread entry, and an outside validator passed all 38 resources. No one has compared them with those converters' output.
- Wrong guesses that the samples showed: five of six ORM samples name no drug, so an order now shows its service. A mixture's additive is in RXC, so that is searched too.
- Line ends, byte order marks and padding changed no chart. Three such forms get the bridge's `AE`, with its cause.

On four cores of a busy machine, with three acceptors, three runs each:

| Messages of 450 bytes | `kestrel chart` | `kestrel lookup` | First search | Later searches |
|--:|--:|--:|--:|--:|
| 10 | 76 to 298 ms | 82 to 281 ms | 24 ms | 11 and 12 ms |
| 10,000 | 760 to 901 ms | 503 to 1,106 ms | 783 ms | 43 and 103 ms |

## What is left

- Digests named no drug, and listed ends by ORC-5 apart. They have since been given [gists](gists-in-digests.md), whose entry says what those of `55d34d04` still hide.
- A FHIR client cannot cancel an HL7 order.
