package ledgertest

import (
	"bytes"

	"example.com/kestrel/ledger"
)

// SameMessage reports whether two frames differ in nothing but the tagged fields that end them. A reader skips those that it does not know.
func SameMessage(a, b []byte) bool {
	for body := min(len(a), len(b)); body >= 0; body-- {
		if onlyTags(a[body:]) && onlyTags(b[body:]) && bytes.Equal(a[:body], b[:body]) {
			return true
		}
	}
	return false
}

func onlyTags(tail []byte) bool { return ledger.UnmarshalMessage(tail, noFields{}) == nil }

type noFields struct{}

func (noFields) Code(*ledger.Codec) {}
