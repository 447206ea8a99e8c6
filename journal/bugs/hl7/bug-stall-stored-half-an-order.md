# A stall at a stray 0x1C stores half an order

**Found by** an independent check of the HL7 bridge (K20). It is open.

**How it showed.** With `--require-final-cr=false`, a sender stalled after a segment that ended in 0x1C. The first part was stored, and got `AA`.

**Cause.** That byte and the segment's carriage return are exactly a frame's end.

**Fix.** None is possible with that flag. Let one sender send a whole message M with no last carriage return, and wait for its answer. Let another send M, a stray byte and a carriage return, and stall before the rest.
The bridge has the same bytes from both. If it stores the first's message after any time, it stores the second's half in a stall of that time. Only a second frame tells them apart, and the clients that need the flag send none before their answer.
So the only sound bridge refuses both, which is [the default](../../design/hl7-safe-defaults.md#the-last-carriage-return-is-required).

**Left.** The flag stays, since `mllp_send` and `node-hl7-client` could send nothing without it.

**Test.** `TestKnownBugAStallAtAStrayEndByteStoresHalfAnOrder`.
