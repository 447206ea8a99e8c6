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
