# A stall at a stray 0x1C stores half an order

**Found by** an independent check of the HL7 bridge (K20).

**How it showed.** With `--require-final-cr=false`, a sender stalled after a segment that ended in 0x1C. The first part was stored, and got `AA`.

**Cause.** That byte and the segment's carriage return are exactly a frame's end.

**Fix.** None is possible with that flag. Let one sender send a whole message M with no last carriage return, and wait for its answer. Let another send M, a stray byte and a carriage return, and stall before the rest.
The bridge has the same bytes from both. If it stores the first's message after any time, it stores the second's half in a stall of that time. Only a second frame tells them apart, and the clients that need the flag send none before their answer.
So the only sound bridge refuses both, which is [the default](../../design/hl7-safe-defaults.md#the-last-carriage-return-is-required).

**Left.** The flag stays, since real senders need it, and the stall is a limit in the threat model.

**What is nearest.** `--ends-with SEG` takes a message with no last carriage return only if its last segment is an agreed one. A stall before that segment is then refused, whatever it lasts.
It cannot be the default: no segment of the standard comes only last, so a sender has to add one.

**Test.** `TestLimitAStallAtAStrayEndByteStoresHalfAnOrder`, `TestAnAgreedLastSegmentTellsAWholeMessageFromAStall`.
