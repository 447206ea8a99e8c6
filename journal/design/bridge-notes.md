# Bridges keep notes in the log

A bridge's refusal must stop every copy of its request, at any bridge. That held only where the refusal rested on an entry of the patient.
Checks showed three cases where it did not: [a mark beyond the log](../bugs/hl7/bug-mark-beyond-the-log.md), [a batch's replacement](../bugs/hl7/bug-replacement-landed-alone.md),
and [a rival that leaves the index](../bugs/fhir/bug-refusal-outlived-its-rival.md). A note also [claims each FHIR key](../bugs/fhir/bug-key-with-other-content.md). Notes were tried and undone for [an expired number](../bugs/hl7/bug-expired-number-was-a-second-patient.md).

| Where the decision is kept | Why not, or why |
|---|---|
| In the bridge's memory | It binds no other bridge, and no restarted one |
| Under the patient's key | It fails other hospitals' marks and FHIR searches, and gains the hospital a patient |
| Under one key for the hospital | A bridge that starts must read them all, so no order would flow while the archive is away |
| **Under a key for each request** | Built. The lookup is nearly always empty, and so needs only the index. The bridge keeps nothing |

The other three were only reasoned about. Notes have the prefixes of consumers' records, so that consumers and feeds of 0a5b7b2 pass over them.

The cost is one more lookup for a write that could have a note. It is a fresh one if the patient's chart was cached.

## The rules in full, which the manual shortens

### Conditions ([hl7.md](../../docs/use/hl7.md))

Add the segment `ZKC|MARK` to append only if the patient has no entry at or after that [mark](../../docs/use/conditions.md). `ZKC|0` means no entry at all, after a restore too.
An empty or malformed mark gets `AE`, as does one beyond the log's end, and a misspelt segment such as `zkc|5`.
Take the mark from `kestrel lookup`, from the last message about the patient that was delivered to you with `--annotate` and no filter on type or hospital,
or from the `ZKR` of your own last conditional message. Copy it whole.
A delivered mark looks like `H5121`, or `H5121-4000` if delivery began at `--from 4000`, or its filter was changed, its key widened or its cursor raised there. It also fails if the index has an earlier entry of the patient
that is before that start, or is not HL7. That is so even for a FHIR resource that came as [a document](../../docs/use/hl7.md#fhir-resources), which no system has checked for conflicts: take that patient's marks from `kestrel lookup`. If the index no longer reaches back far enough for a mark, the answer is `AR`: take a new mark from `kestrel lookup`, and keep the control id.
A message that you moved away moves that start for its patient, and one that you `--skip` moves it for all.
With [a scoped key](../../docs/use/scoped.md) it begins with `S`. It then also fails on an entry that your hospital is not owed, and only a bridge with a scoped key takes it.
A loser may be sent again with a later mark, under the same control id.
A [linked](../../docs/use/hl7.md#merges) patient's mark begins with `L`, and no delivered mark serves.
A restore begins a new era, whose marks look like `1:5120`. Every other mark from before it is refused: look the patient up again.


A bridge appends a *note* where a decision rests on no entry of the patient, so that the hospital's other bridges decide alike: for a mark beyond the log's end,
an order that waits for its batch's cancellation, [an undo, a refusal for a linked patient](../../docs/use/hl7.md#merges), and [the FHIR bridge's keys and some of its refusals](../../docs/use/fhir.md#resends).
If the log has discarded a message's note, the message gets `AR`, and needs a new control id.
A note holds only hashes. Its key begins with `kestrel-consumer note`, and its payload with `kestrel-consumer/note`, so readers pass over it as they do [a consumer's record](../../docs/use/consumers.md#the-records).
