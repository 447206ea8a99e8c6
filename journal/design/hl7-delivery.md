# Four ways in which the HL7 bridge lost an order

An independent check found them with `python3-hl7` as the sender and the listener. Our own tests had sent only well-mannered messages.

| What happened | Cause | Now |
|---|---|---|
| Half an order was acknowledged | A frame ended at any 0x1C | It ends at 0x1C 0x0D that no more text follows |
| A listener that ignored repeats, as the guide said, dropped two orders of three | Senders choose control ids, and they clash | Delivery has its own ids, from the position |
| One message stopped delivery for good | Its MSH-15 told the listener not to answer | MSH-15 and MSH-16 are emptied |
| Training messages were stored as real | MSH-11 was not read | They are refused, and passed over in delivery |

The wrong guess behind the middle two was that a bridge should pass a message on *unchanged*. Those fields belong to one hop.
Telling listeners to go by a Z segment would have kept the bytes, but engines go by MSH-10 whatever a guide says, and a corrupt hospital could have used up another's ids in advance.

MLLP has no length, so a stray 0x1C at the end of a segment is a valid end of frame. Requiring the last segment's carriage return settles that,
but `mllp_send --loose` leaves it out. So it is a setting, [now on by default](hl7-safe-defaults.md), and without it the bridge waits 50 ms after such a frame to see whether more comes.

## A message that the listener will not take

From one answer, a bad message cannot be told from a sick listener: engines answer `AE` to both. These options were only reasoned about.

| Option | Why not, or why |
|---|---|
| Try for ever, as before | One message stops every patient's orders |
| Set it aside after a few tries, and go on | A listener whose database is down for an hour has the hour's orders set aside |
| Set it aside, go on, and retry it later | An order can arrive after its own cancellation |
| **Hold only that patient, retry, and give up only if the listener accepts others between the tries** | Built. An outage loses nothing, and a bad message costs its patient half a minute |

A corrupt key can still slow delivery with a flood of bad messages, until it is revoked and the cursor moved.

## Speed

`go test ./cmd/kestrel -run XXX -bench Delivery`, one run each on a shared machine: 760 messages a second with the cursor replaced and synced for each,
and 28,700 with it written in place and synced once a second. The price is that a power loss repeats a second's messages. Stable control ids make that safe.
