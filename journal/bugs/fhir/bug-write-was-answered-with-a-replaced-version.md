# A write was answered with a replaced version, on one node's word

**Found by** an independent check of the bridges (K37).

**How it showed.** The hospital's node left a cancellation out of a lookup. A resend of the order got 200, with the order still active.

**Cause.** Writes are judged on the own node's word, though one that appends nothing is a read of the current version.

**Fix.** Before such an answer, the bridge looks up all that follows that version on two hospitals' word. If its chart lacks an entry, it answers 503, and names the node's index.

**Left.** Whether to append still rests on the own node, at both bridges. No lookup can mend that. That node may sign any entry as its hospital, and says whether its hospital's conditions hold.
So however many hospitals a bridge asks, the node can itself append a second copy, or a refused one, or let one past an entry that came after the lookup.
Asking a second hospital for every HL7 message [was tried, and stopped intake](../client/bug-lookup-taken-on-trust.md#the-clients-own-node).

**Cost.** One more lookup for such an answer, which like a read needs a second hospital's index.

**Test.** `TestOneNodeCannotHaveAWriteAnsweredWithAReplacedVersion`.
