# The HL7 bridge cut an order short, and made listeners drop others

**How it showed.** Half an order got `AA`. A listener that followed the guide dropped orders as repeats. One message stopped delivery, and training messages were stored as real.

**Cause.** A frame ended at any 0x1C, and fields that belong to one hop were passed on.

**Fix.** Frames end only at a true end. Delivery has its own control ids. Training messages are refused.

**Test.** `TestBridgeNeverTakesPartOfAnOrder`, `TestBridgeNeverMakesAListenerDropAnOrder`, `TestBridgeNeverLetsOneMessageBlockTheRest`. `go test ./internal/lab/faults/plant -run TestEveryFixIsNeeded -without-fixes -timeout 30m` takes the fix out.

**Cost.** A frame with no final carriage return waits 50 ms. Delivered messages differ from those sent in MSH-10, MSH-15 and MSH-16.

[hl7-delivery.md](../../design/hl7-delivery.md) has the options, and [each-finding.md](../../checks/each-finding.md) the runs with and without the fix.
