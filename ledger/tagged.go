package ledger

// A Field is an optional part of a message between nodes. Nothing that is signed, hashed or stored has one.
type Field struct {
	// Tag names the field within its message. It is above zero, and is never used again for another meaning.
	Tag uint8
	// Sent says that the field is to be encoded. Decoding ignores it.
	Sent bool
	// Code codes the value. In decoding it is called only if the message has the field.
	Code func(*Codec)
}

// Tagged codes the fields that end a message, which must be given in order of their tags. Each is its tag, a four-byte length and its value.
// A reader skips the tags that it does not know, so a later program can add a field with no new protocol version.
//
// A message with no such field is as it was at version 8. Programs of that version refuse any other, so send none before the log is at 9.
func Tagged(c *Codec, fields ...Field) {
	if c.Decoding() {
		decodeTagged(c, fields)
		return
	}
	for _, f := range fields {
		if f.Sent {
			value := Codec{mode: measuring}
			f.Code(&value)
			Byte(c, &f.Tag)
			c.length(value.size)
			f.Code(c)
		}
	}
}

// decodeTagged requires rising tags, which bounds a message to 255 fields.
func decodeTagged(c *Codec, fields []Field) {
	for last := uint8(0); c.Left() > 0; {
		var tag uint8
		var data []byte
		Byte(c, &tag)
		c.Bytes(&data)
		if tag <= last {
			c.Reject("tagged fields are out of order")
		}
		last = tag
		for _, f := range fields {
			if f.Tag == tag && c.err == nil {
				value := Codec{mode: decoding, buf: data, size: c.size}
				f.Code(&value)
				c.size, c.err = value.size, value.end()
			}
		}
		if c.err != nil {
			c.read = len(c.buf)
		}
	}
}

// UnmarshalMessage is [Unmarshal] for a message between nodes. It skips the tagged fields that follow those which v knows.
func UnmarshalMessage(data []byte, v Coder) error { return Unmarshal(data, extensible{v}) }

type extensible struct{ message Coder }

func (e extensible) Code(c *Codec) {
	e.message.Code(c)
	Tagged(c)
}
