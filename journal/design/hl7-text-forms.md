# Line ends, padding, answers and character sets in the HL7 bridge

An independent check sent what real systems send. Our own tests had used only ASCII, carriage returns and tidy frames.

| What happened | Now |
|---|---|
| An order with line feeds got `AA`. The listener saw only MSH, and answered `AA` too | Delivery ends each segment in a carriage return |
| A listener's `AA` with a byte order mark or a short MSH-2 was not understood: 2 orders came 30 times in 8 s | Only MSA is read |
| A NUL after a frame kept its order out. A frame of 12 MiB got a reset, and was resent for ever | Padding is skipped. A large frame is refused at once, and read to its end |
| Big5's word for "hospital" ends in `\|`, and shifted every field | Delimiters are sought in characters |
| One patient's two kinds of number made two keys | `--identifier-type`. No default can choose, since existing keys must stay |

## Line ends

| Option | Why not, or why |
|---|---|
| Refuse line feeds | It breaks senders that work, and does nothing for the entries in the log |
| Convert before the append | The same entries remain, and the log would not hold what was sent |
| Convert every line feed at delivery | "Once\na WEEK" loses its second line |
| **Convert at delivery, by the header's line end and the next line's form** | Built |

In a message of carriage returns, a line feed before `BID|` may be a note's. The bridge now refuses that doubt. For stored entries it must choose, and cuts only before
a standard segment of an order.

## Character sets

Decoding to UTF-8 was the first idea. But each character that a hospital has defined for a name becomes U+FFFD, so two messages could pass for a resend,
and a header could not be quoted or delivered in its own bytes. So the decoders of `golang.org/x/text` only find where characters end, and the bytes that look like delimiters are masked.
The first version masked a batch's header by an MSH that was already masked, which ISO 2022 does not survive.

UTF-16 and UTF-32 are refused by name, since their characters can hold the framing bytes.

A byte order mark is dropped before the append. Stored, it would make an earlier release's bridge pass over the order as not HL7.
If another writer stores one, the message is delivered without it, and still fails a delivered mark, since that mark may be from such a bridge.

## The rules in full, which the manual shortens

### Frames ([hl7.md](../../docs/use/hl7.md))

A frame is 0x0B, the message, and 0x1C 0x0D. Blanks, control characters such as NUL, and byte order marks between frames are skipped, and so are MLLP release 2's commit blocks.
Any other text between frames ends the connection. A frame of over 1 MiB gets `AE` at once, and the next frame is served.

A stray 0x1C at the end of a segment looks like the end of the frame. Only the missing carriage return before it shows that the message is not whole, so the bridge requires one, as the standard does.
**`mllp_send` and npm's `node-hl7-client` strip it.** Have such a sender end each message with a segment that it puts nowhere else, such as `ZEN|1`, and give the bridge `--ends-with ZEN`.
A message with no last carriage return is then taken only if it ends so. If the sender cannot do that, give `--require-final-cr=false`: that bridge waits 50 ms for more, and refuses the whole message if more comes.
If a sender stalls for longer at a stray byte, it takes the first part as the message. No bridge can tell a stall after a line that holds only 0x1C, which is exactly a frame's end.

## What stays ambiguous

A sender's own bytes can be ambiguous. MLLP cannot tell a frame's end from a stall after a line that holds only 0x1C. Where line feeds end segments, a note's line that begins like a usual segment, such as `OBX|`, is one.
So end segments with carriage returns, and escape control characters in fields.
