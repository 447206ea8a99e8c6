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
