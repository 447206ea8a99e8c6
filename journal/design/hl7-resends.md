# An HL7 resend is applied once, by a bridge with no state

An integration engine sends a message again whenever it misses the ACK, perhaps to another bridge, perhaps hours later. Twice in the log is two orders.
All that it gives us is its sender and control id.

| Option | Why not, or why | |
|---|---|---|
| A table on the bridge's disk | It is lost with the disk, and a second bridge cannot see it. | reasoned |
| A writer id made from sender and control id, with sequence 1 | One round trip, and the obvious choice. But the id cannot be dated, because a resend must give the same id. A system's undated ids are refused for good after 131,072: 26 s at 5,000 messages a second. And a writer belongs to one certificate, so a bridge with another appends again. | reasoned, from [the limits](../../docs/use/api.md#writers) |
| A conditional append keyed by the control id | An entry has one key, and the patient needs it. | reasoned |
| **A fresh lookup of the patient, and then an append on the condition that the patient is unchanged** | It needs no state and no session. It costs two trips through the log, and reads the patient's entries. | built |

The lookup alone is not enough: two bridges both find nothing, or a dead bridge's append is still in flight. The condition closes that gap.
Each copy carries the mark of a lookup that did not find it. So the first copy to take a position fails every other, whose bridge looks again and finds it.

The sender's own condition is judged from the same lookup, after the search for a first copy. In the other order, a resend would lose to itself.

The window is counted in entries, as the index is, so no clock matters. When the log cannot show the whole window, the bridge answers AR.
Carrying on would keep orders flowing, but would shorten the promise without telling anyone.

## What it costs

`go test ./cmd/kestrel -run XXX -bench Bridge -benchtime 30000x`: seven acceptors, 500 connections, 1 KB. One run each, on one 32-core machine, heavily shared with other work.

| Messages a second | every patient new | ten messages a patient |
|---|---|---|
| a lookup for each message | 2,400 | 570 |
| **the bridge remembers its last append for a patient: the mark, and hashes of the ids** | 2,500 | 10,900 |
| the same, with lookups that are not fresh | 2,500 | 11,100 |

Proving a patient's whole history for each message was the larger cost. What the bridge remembers cannot make it wrong, for a stale mark fails the append.
The guess that freshness was the other cost was wrong, and that change was taken out. A node allows one key [5,000 calls a second](../../docs/use/api.md#rights-and-limits),
and a lookup made two, which fitted the 2,500.

Two changes lifted that. A client's lookups now share their call for the log's end. Each is served only by a call that began after it asked, so it is still fresh.
And a lookup at the caller's own hospital counts as half a call, or the limit would be the goal itself. Raising the limit for all calls would have given a corrupt key more at every node.
With `-benchtime 100000x`, on a quiet machine with 32 cores, three runs took **8,000 to 8,700** a second with every patient new, and 23,500 to 25,300 with ten messages a patient.
That machine was not the one above, and the two changes were not measured apart.

A long history that several bridges write in turn is still proved again each time.

## The rules in full, which the manual shortens

### Taking messages in ([hl7.md](../../docs/use/hl7.md))

An `AE` rests on the message's own bytes, or on an entry or [a note](../../docs/use/hl7.md#notes) in the log that stops every earlier copy too. So **a hospital's bridges need the same flags**.
Before it refuses an order that another release, or other flags, might have taken, the bridge looks for it in the log. It answers `AA` if it is there, and `AR` if it cannot tell.

**After an `AR`, the connection takes only the same frame again.** At any other the bridge hangs up, and leaves it untried: it may have been sent
before the `AR` was read, and a cancellation must not overtake its order. Connect again, and send in order all that has no `AA` or `AE`.

If the cancellation is sent first all the same, it is taken, and **its order then gets `AE` and stays out of the log**, at any bridge of the hospital and for half the [resend window](../../docs/use/hl7.md#resends).
After that it gets `AR`, for as long as the index has the cancellation, unless its [mark](../../docs/use/hl7.md#conditions) is after the cancellation. Once the index lacks the log's start, a later placing of the number ends that too.
An order is an ORC with `NW`, `RO` or `CH`, except in a dispense (RDS) or an administration (RAS), and a cancellation one with `CA`, `CR`, `OC`, `DC`, `DR`, `OD`, `RP`, `RQ` or `RU`.
They are matched by patient, and by the placer's or the filler's number, so **give the same number in both**. The `AE` is for the whole message: send its other ORC segments again.
A number may be placed again after one cancellation that followed its order. After a second, use a new number.
A parent does not count as the order of a cancellation that has its child's own number. A placing that lacks one of the cancellation's numbers is taken for the parent, unless the child's ORC-8 names another.
Each type of message counts alone: if an ORM's number is cancelled before any RDE has placed it, an RDE with `NW` and that number gets `AE`, even after a new ORM. It could be the old order's.
It is taken if it has [a condition](../../docs/use/hl7.md#conditions) whose mark is after that new ORM.
A cancellation in an RAS or an RGV is of one dose. In an RAS it keeps nothing out. In an RGV it keeps out only gives, once more of them have been cancelled than placed.

`ZKR` and `ZKW` both have three fields: an entry's position, the mark just after that entry, and its hospital.

### Resends ([hl7.md](../../docs/use/hl7.md))

A resend has the same sender (MSH-3 and MSH-4), control id (MSH-10) and patient. It gets `AA` with the first position if nothing but its time (MSH-7) differs.
The bridge keeps nothing on disk: it finds the first copy in the log. So this holds after a crash or a lost disk, and at a second bridge of the same hospital.

**It holds at any age of the log**, unless the index is [short](../../docs/use/conditions.md#old-stretches). A short index must reach back at least `--resend-window` entries, by default 10 billion: 23 hours at 120,000 appends a second, and 115 days at 1,000.
A message whose MSH-7 is earlier than the index reaches gets `AR`, since it may be a resend. Read the patient's entries of that time with `kestrel read --key`, and send it with [a mark](../../docs/use/hl7.md#conditions) if it is not among them.
A time with no zone is read in the bridge's. **A resend from beyond a short index that has a new MSH-7 is stored again.**
A control id makes a new message if it is used again for another patient, or with other text after that window.

It judges by [the digests](../../docs/use/conditions.md#digests) that your hospital's node keeps, so **orders flow while the archive is away**.
A digest is no proof, so a resend gets `AA` only once the bridge has read its first copy. **If that is only in an archive that is away, the resend gets `AR`** until the archive is back.
If the log has discarded it, the `AR` names its position, and a person must settle it.

The bridge does not guess. If the log can no longer show a patient's entries over the whole window, it answers `AR`, and says how far back it can see.
So on a log that discards entries with no archive, set a window that fits. That no entry is left out of a lookup is [your own node's word, or two other hospitals'](../../docs/use/conditions.md#what-a-lookup-proves).


Your feed has your own hospital's orders too. If the engine passes a [delivered message](../../docs/use/hl7.md#delivering-messages) on to a bridge, it gets `AA` with its entry's position and hospital, and nothing is appended.
The bridge knows it by the delivered control id, or by the `ZKR` of `--annotate`, so **keep one of the two**. The rest of its header may change.
If another segment has changed under the delivered id, the answer is `AE`. A message of another type, such as a dispense, is new.
The bridge reads the entry to tell, so the answer is `AR` while that is only in an archive that is away, or once it is discarded.
It spares that if the index shows that the entry is another patient's, or if its [digest](../../docs/use/conditions.md#digests) shows a message of another kind.

### After a restore ([hl7.md](../../docs/use/hl7.md))

A message that [a restore](../../docs/operate/runbook.md) has lost may be sent again after its order was entered again, changed or cancelled. Only its times show that: MSH-7, and ORC-9 where both messages have it.
So on a restored log a message with no condition gets `AE` if, since the restore, your hospital has appended one of these about the same order:

| The message | Is refused after |
|---|---|
| places, changes, holds or releases an order | a cancellation, unless that was written earlier. With equal times, that time must be within five minutes of the cancellation's append. One with minutes and no zone may be whole hours off, up to 14 |
| the same | a placing or a change that was written later, by the same sender and in the same type of message |
| cancels an order that has been cancelled before | such a later placing of its number |

Look the patient up, and send what still stands with [a mark](../../docs/use/hl7.md#conditions). Dispenses and administrations are never refused for their times.
**Send a lost message with its first MSH-7**, as `kestrel orphans` lists it, unless it has ORC-9.
A message is new, whatever its order, if all its times are over a week after the era's first entry. A site that was cut off may have gone on in the old era until then.

The times are in [the digests](../../docs/use/conditions.md#digests), so a new message needs no archive. Three kinds get `AR` while the entries that they need are out of reach:
one that these rules would refuse, one with the very time of its order's cancellation, and one about a patient whose digests since the restore were made by `55d34d04`.
