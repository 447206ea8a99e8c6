package ledgertest

import (
	"bytes"

	"example.com/kestrel/ledger"
)

// SameMessage reports whether a message that was decoded from a frame has been encoded again as that frame.
// It may lack some of the tagged fields at the end, since a reader skips those that it does not know. It may add or alter none.
func SameMessage(again, frame []byte) bool {
	for body := min(len(again), len(frame)); body >= 0; body-- {
		kept, given := tags{}, tags{}
		if bytes.Equal(again[:body], frame[:body]) && kept.decode(again[body:]) && given.decode(frame[body:]) && given.include(kept) {
			return true
		}
	}
	return false
}

// tags holds the values of tagged fields.
type tags map[uint8][]byte

func (t tags) decode(tail []byte) bool {
	return ledger.UnmarshalMessage(tail, noFields{}) == nil && ledger.Unmarshal(tail, t) == nil
}

// Code only decodes.
func (t tags) Code(c *ledger.Codec) {
	for c.Left() > 0 {
		var tag uint8
		var value []byte
		ledger.Byte(c, &tag)
		c.Bytes(&value)
		t[tag] = value
	}
}

func (t tags) include(others tags) bool {
	for tag, other := range others {
		if value, ok := t[tag]; !ok || !bytes.Equal(value, other) {
			return false
		}
	}
	return true
}

type noFields struct{}

func (noFields) Code(*ledger.Codec) {}
