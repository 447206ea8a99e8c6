package ledger

import "crypto/ed25519"

// A Head is a node's word that a block is committed on its disk. Clients gather them, to know when
// they need no longer keep a commit. It is no part of any offence.
type Head struct {
	Node      Enrolment
	Tip       Tip
	Signature Signature
}

func (h *Head) message(log Hash) []byte {
	return message(kindHead, func(c *Codec) {
		log.Code(c)
		h.Node.Key.Code(c)
		h.Tip.Code(c)
	})
}

// Sign returns the head, signed with its node's key.
func (h Head) Sign(log Hash, key ed25519.PrivateKey) *Head {
	h.Signature = sign(key, h.message(log))
	return &h
}

// CheckHead requires a head that an enrolled node has signed for this log.
func (l *Lineage) CheckHead(h *Head) error {
	if err := l.CheckNode(&h.Node); err != nil {
		return err
	}
	return verify(h.Node.Key, h.message(l.id), h.Signature)
}

func (h *Head) Code(c *Codec) {
	h.Node.Code(c)
	h.Tip.Code(c)
	h.Signature.Code(c)
}
