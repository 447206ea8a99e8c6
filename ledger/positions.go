package ledger

import "crypto/ed25519"

// KeyPositions is one node's word that a key's chart has just these entries in a range of the log.
// Committed entries never change within an era, so the word holds whoever passes it on, and however late.
// It is no part of any offence: a damaged index can make a false one.
type KeyPositions struct {
	Key     string
	From    Position // what was asked for: from here
	AsOf    string   // up to this mark, which names the era, and which the node had reached
	ChartAt Position // with the links as they were at this length of the log, if that is later

	Chart              []byte   // the linked keys and their links, as the API gives them
	CompleteFrom, Next Position // the part of the range that is answered for
	Positions          []uint64
}

// Sign returns the node's signature on the positions.
func (p *KeyPositions) Sign(log Hash, private ed25519.PrivateKey) Signature {
	return sign(private, p.message(log))
}

// Verify checks that the node signed the positions.
func (p *KeyPositions) Verify(log Hash, node Key, signature Signature) error {
	return verify(node, p.message(log), signature)
}

func (p *KeyPositions) message(log Hash) []byte {
	return message(kindPositions, func(c *Codec) {
		log.Code(c)
		c.String(&p.Key)
		Uint64(c, &p.From)
		c.String(&p.AsOf)
		Uint64(c, &p.ChartAt)
		c.Bytes(&p.Chart)
		Uint64(c, &p.CompleteFrom)
		Uint64(c, &p.Next)
		Each(c, &p.Positions, func(position *uint64) { Uint64(c, position) })
	})
}
