# A delivered HL7 message has another control id (open, and no fix is possible)

**How it shows.** Promise 56 is that every message is delivered, unchanged. The bridge replaces MSH-10, and empties MSH-13, MSH-15 and MSH-16.
`TestKnownBugADeliveredMessageHasAnotherControlID` shows it. The log itself has each message unchanged.

**Cause.** Passing those fields on [lost orders](../../design/hl7-delivery.md). Tried again with the senders' ids: the listener of `TestBridgeNeverMakesAListenerDropAnOrder` filed three orders of five.

**Why both cannot hold.** A listener must be able to ignore a repeat, since an acknowledgement can be lost.

1. In one run the log has a message once, and the bridge crashes after sending it, and sends it again. In another, two hospitals have each appended those same bytes.
   Unchanged, both runs give the listener the same two frames. It must file one in the first and two in the second. So something must be added or changed, whatever the listener does.
2. Engines tell repeats by the control id, so for them it is that field. Two senders' counters can reach the same id, and a corrupt hospital can copy the next one.
3. A listener that obeys `NE` in MSH-15 says nothing, whether it has filed the message or lost it. So the bridge could not know that it is delivered.

**Changing an id only when it clashes** was reasoned about. It needs every id that the listener has ever had. A bridge that starts at `--from` cannot know them.
If it keeps an id, a new order may be dropped. If it changes one that an earlier bridge kept, a repeat is filed twice. An id made from the entry alone has neither fault.

`--annotate` gives the listener the sender's id. Every other byte is as it was sent, which the outside harness checks.
