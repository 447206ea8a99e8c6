# A power loss at the HL7 bridge repeated a second's messages

**How it showed.** The independent check of the promises read it in the guide. Promise 56 is that a crash repeats at most one message, and at 0ec0944 that held for a power loss too.

**Cause.** To deliver faster, the cursor had come to be [synced only once a second](../../design/hl7-delivery.md#speed).

**Fix.** It is synced after each message again, or with several connections after each group.

**Test.** `TestAPowerLossRepeatsAtMostOneMessage` fails without the fix.

**Cost.** One connection to a listener that answers at once delivers 3,900 messages a second, where it delivered 25,400. With a listener that takes 2 ms it is 290, against 430.
The runs were on different days, on a shared machine: `go test ./cmd/kestrel -run XXX -bench Delivery`.
