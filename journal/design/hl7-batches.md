# Batches, merges and slow listeners in the HL7 bridge

An independent check found that the bridge took no batches or merges, and delivered about 520 messages a second. Only the rates below were measured.

## Batches are taken

| Option | Why not, or why |
|---|---|
| One entry for the batch | An entry has one patient, so lookups and conditions would miss the rest |
| Each message by itself, whatever becomes of the others | A dispense could land without its order, and the sender has had no chance to hold it back |
| One after another, as far as the first refusal | Safe, but two trips through the log for each of 1,000 messages outlasts a sender's timeout |
| **Check all first; then each patient's in turn, and several patients at once** | Built. A malformed message refuses all after it, because its patient may be unknown. [Those before it are tried](../bugs/hl7/bug-hl7-refused-a-live-order.md#a-copy-that-was-still-on-its-way) |

## Merges were refused

[They are now links](links-in-the-bridges.md).

| Option | Why not |
|---|---|
| Append it under the survivor | The `AA` says that the charts are one. A condition on the survivor would still miss the other's anticoagulant |
| Append it under both, and have bridges refuse the old identifier | The two appends are not atomic. Other clients know nothing of it, and bridges forget it after their window. One corrupt hospital could block any patient's orders |
| Take it when MRG-1 names no identifier of the agreed authority | MRG-1 often has only a local record number, though that record had a shared identifier too |
| Aliases in the replicated state | It would be sound, but needs a rule for who may merge, and a way to undo a wrong one. That is the consortium's policy, and no bridge's |

The refusal used to say "order again under the survivor". That left the first order open, so it now says to cancel first. An alert tells a person.

## Delivery on several connections

The 520 was a sync of the cursor for each message, [which is gone](hl7-delivery.md#speed). What remains is MLLP itself: one message waits for each answer.
A listener that takes 2 ms got 430 a second on one connection, and 10,400 on 32 ([the figures](../superseded/earlier-figures.md#conditions-lookups-and-hl7)).

| Option | Why not, or why |
|---|---|
| Send ahead on one connection | A refused order's cancellation is already on its way, and most listeners work on one message at a time in any case |
| A queue for each connection, and a cursor at the oldest message | A slow message holds up less, but the cursor needs a table of what is outstanding |
| **Groups of what has been read, split by patient; the cursor moves after each group** | Built. The slowest patient of a group sets its pace, and a crash repeats at most one group |

One connection stays the default, because only it keeps the order between patients.
Reading now runs apart from sending, which costs one connection about a fifth of its rate to a listener that answers at once: 23,500 against 29,200, in three alternate runs.
It cost half until the sender emptied the queue at one go, and sent a lone message with no goroutine. Neither change helped alone.

## The rules in full, which the manual shortens

### Batches ([hl7.md](../../docs/use/hl7.md))

A frame may hold one batch: BHS, up to 1,000 messages and BTS with their count, with or without FHS and FTS around them. It may have 1 MiB in all.
The answer is a batch too, with an acknowledgement for each message, in order. Its BHS-12 quotes your BHS-11.

| If | Then |
|---|---|
| a trailer is missing, BTS-1 has no count or another, or the encoding characters are anywhere but in a header | nothing is taken, and the answer is one plain `AE` |
| any message is malformed, or of a kind that is refused | it gets `AE`. Each sound one after it is not tried, and gets `AR`. Those before it are tried |
| a message's condition fails, its control id was used, or it waits for a cancellation | that patient's later messages are not tried, and get `AR`. Other patients' are taken |
| the log does not settle a message | it gets `AR`, and so does each that has not been tried |

A message that is not tried never gets `AE`, since an earlier copy may still land. If it stands without the refused one, connect again, and **send it without that one**.
**A new order behind a cancellation of its patient's waits for that cancellation**: at any bridge it gets `AR` until the same order numbers have been cancelled.
A cancellation whose PID-3 is refused counts for each patient who has one of its identifiers, in any spelling. If no assigner's numbers tell, it counts for one who has the order that it cancels.
So does any other cancellation whose own patient has no such order, since its number may be wrong. A well-formed one is still judged under the patient whom it names, and may get `AA`.
So correct the cancellation and send it first or, if the order stands without it, give the order a new control id. If the bridge cannot record that wait, as while the log is away, it hangs up: send the batch again.

**A batch is not a transaction**, so read every acknowledgement. Each message is an entry of its own, and is delivered alone. Each patient's are appended in order, under any of her linked keys, and sixteen patients' at once.
It is safe to send all of a batch again: those messages that are in the log are resends.
