# An independent check of the FHIR bridge, RAS and RGV

The bridge was used with Python's standard library and default flags on a `dev` cluster, as by an engineer who knows only FHIR R4.

## Found and fixed

| What was sent | What came back | Now |
|---|---|---|
| 73 examples of the standard and of US Core | 38 got 409, since the standard's orders share one identifier | all get 201: different `id`s in the bodies tell them apart |
| Two orders with no identifier, which differ in `id` or in `If-None-Exist` | 200 for the second, which was **lost** | two orders |
| A cancelled order with no identifier, placed again | 200, and **nothing active** | 409, with the step to take |
| PUT with the resource's ETag, after an HL7 message for the patient | 200: only a search's ETag covered HL7, and no stock client sends that | 412, and a read gives a new ETag |
| The same conditional PUT from two named users of one hospital | **both won** | the second gets 412 |
| A search by `north\|123`, with no `--system` | **also the orders of `south\|123`** | left out, with a warning, since the two systems may be one |
| An RAS that takes back a dose, or two cancelled gives of three | `AE` for every later give of the live order | `AA` |
| A narrative with a `javascript:` link, or a script inside CDATA | 201 | 400 |
| `Patient/ID/MedicationRequest`, `_elements`, `_include` of the medication | 404, 400 | served |

## Left as it is

- A subject with `Patient/77` and a different identifier gets 422 with no `--system`. Under either key, a search by the other would say that the patient has no orders.
- Identical conditional writes of one hospital and one user both get 200. A 412 would tell a resend that it was refused, though it landed.
- Another resource's write does not fail a resource's ETag. It is known not to be a version of that resource, which an HL7 message is not.

## What held

- The table of elements agrees with the 4.0.1 StructureDefinitions in all 1,051 names and cardinalities.
- For 60 s, 24 senders used four FHIR bridges, two of them with a scoped key, and an HL7 bridge, on 150 unevenly busy patients. Bridges and nodes were killed or paused 22 times.
  Each of 2,893 accepted writes was in the log once, and none of 700 refused ones was. Each condition held, and each of 3,901 searches was fresh and equal to the log at its mark.

Speed was not measured again.
