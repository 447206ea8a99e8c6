# An independent check of the fixes to the bridges, the Kafka sink and the consumers

It is of the commits from a894b880 to 727abfc6, by a model that wrote none of them. It sought sound orders that are now refused, new waits for the archive, skipped entries, and new costs.

## What broke, and is fixed

Each was shown on a log in memory, by a test that fails without its fix.

| What happened | Cause | Fix | Test |
|---|---|---|---|
| A sender that changes an order by `CA` and `NW` got `AR` for the `NW` once the order had outlived the index. The order stayed cancelled, and later changes got `AE` | The index began between a placing and its cancellation, which so seemed to have come first. That now counted for as long as the index had it | In a history that lacks the log's start, a later placing lifts an old cancellation. `AR` is not final, so it may be lifted | `TestAnOrderThatHasOutlivedTheIndexCanStillBeChanged` |
| A new order with a control id like `50-PHARMACYWARDNORTH` got `AR` while position 50 was in an archive that was away, and for good once it was discarded. So did a dispense or a cancellation that kept its order's `ZKR` | The bridge read every entry that a message seemed to name | It first asks the index whether the entry is this patient's, and compares its own hospital's digest | `TestAMessageThatTheIndexTellsFromAnEchoNeedsNoEntry` |
| On a restored log, a `CA` and an `NW` of one minute got `AA` and `AE`, if the sender gave no zone and the bridge ran in another | The time was read in the bridge's zone, so the cancellation did not seem prompt | Such a time may be whole hours off | `TestAnOrphanDoesNotUndoALaterMessage` |

Each fix lets a little more in. A delivered message whose patient has been changed is now new, where it got `AE`.
An orphan with the very time of its cancellation passes if that was appended within five minutes of a whole number of hours later, up to 14. A sender half an hour from the bridge's zone is still refused.

## What is left

| Bug | Why it was not fixed |
|---|---|
| On a restored log, a message can land after its `AE` | Whether a bridge judges a message's times depends on when it started, so two bridges can differ. `AR` would be true, and would stop the queue of each sender that has an orphan |
| On a restored log, a change waits for the archive, after each start of a bridge and years later too | Digests have no times. The era's first block would bound the restore better than the bridge's start, for both bugs. But a site that is cut off can go on in the old era for hours after that block, and its orphans would pass |
| A reply that names another hospital's order needs that entry | A node keeps no type of another hospital's message. A new kind of digest would cure it |

Two refusals are as the changelog says, and will be met in plain use once the index lacks the log's start: a first load of past orders, and a repeat prescription with its first `authoredOn`. Each needs a mark or a search's ETag.

## What held

On three acceptors as processes:

- With an index of 100 entries, both bridges took present times, a clock two hours ahead or a bare date, and refused a time from before the index. A scoped key got the same answers.
- With the archive away, both took a request whose time was within the index, and before the last 9 MB of a log that retains 1 MiB.
- A key that a bridge of 55d34d04 had claimed gave 200 to its resend and 409 to another patient at a new bridge, and the other way round.

These are the medians of three rounds of 25 writes, in ms. The two bridges took turns at one new cluster, on three cores of a busy machine.

| One write at a time | 55d34d04 | New |
|---|---|---|
| An HL7 order, for a patient with 1,000 entries | 19.0, 11.8, 12.0 | 18.5, 11.4, 11.8 |
| A FHIR create with a key | 12.1, 12.0, 11.8 | 11.6, 12.0, 12.3 |
| The same, for the patient with 1,000 entries | 11.9, 12.0, 12.4 | 11.6, 12.0, 12.1 |

The rate under load, and a log longer than the resend window, were not timed. No node was replaced.
The consumers' skipping, their variants and Kafka's journeys were only read, in Go and Python. No way to skip an entry was found, but for the limit that the threat model names.

## The tests that changed

| Test | Verdict |
|---|---|
| Positions in the FHIR tests of charts, notes, likeness and tags | As strict: each moves by one for each key's second note |
| The count of notes, in the FHIR tests' bridge | Stricter: each claim needs exactly one second note |
| `judgePositions` in `outside`, and `TestFHIRWritesLandOnceWhileBridgesDie` | As strict: claims have their old bound, and the second notes, known by their exact payload, have the same |
| `TestOnlyOneServersIDsTellPatientsApart`, and the `display` case of `TestADispenseContainsNoOtherPatientsOrder` | Three cases went from 201 to 422, as intended. The successor keeps the old refusal, and has four cases that must be taken |
| The known bugs of a discarded claim, a contained order, a misdirected cancellation, a lagging standby, Python's variants and Kafka's repeat | Each is now a plain test of the same case, or of more. A discarded claim gives 503, where the old test wished for 409 |
| The known bugs of a stalled frame and of an old resend | The same cases, now called limits. Neither is fixed |
| `TestANewBridgeReadsNothingBeforeItsResendWindow` | Removed with its subject, since the bridge now asks for all that the index has. So a short `--resend-window` no longer spares a bridge with no digests the archive, or a new node's whole index |
