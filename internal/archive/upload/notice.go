package upload

import (
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/ledger"
)

// IsNotice tells a notice from the other frames of its topic, by its first byte.
func IsNotice(frame []byte) bool { return len(frame) == 0 || frame[0] <= 1 }

// A notice is the message between the archivers of one store. It says whether its sender can do its share, and passes on signatures.
type notice struct {
	Store  string
	Ready  bool
	Claims []signed
	End    *ledger.Certificate // of the last block of a segment that the receiver is to upload, or nil
}

type signed struct {
	Attestation ledger.Attestation
	Signatures  []signature // the uploader's, and then those of up to two checkers
}

type signature struct {
	By        ledger.Key
	Signature ledger.Signature
}

func (n *notice) Code(c *ledger.Codec) {
	c.Bool(&n.Ready)
	ledger.Each(c, &n.Claims, func(s *signed) {
		s.Attestation.Code(c)
		ledger.Each(c, &s.Signatures, func(s *signature) {
			s.By.Code(c)
			s.Signature.Code(c)
		})
	})
	ledger.Optional(c, &n.End)
	// At protocol version 8 there is only the main store, so its notices are as the programs of that version read them.
	if c.Decoding() {
		n.Store = state.MainStore
	}
	ledger.Tagged(c, ledger.Field{Tag: 1, Sent: n.Store != state.MainStore, Code: func(c *ledger.Codec) { c.String(&n.Store) }})
}
