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
