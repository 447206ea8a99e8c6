package ledger

import (
	"cmp"
	"crypto"
	"crypto/ed25519"
	"errors"
	"fmt"
)

// An Anchor is the root key's word that it has verified a charter's lineage back to genesis, and
// has seen a block committed under that charter. A lineage may begin there, as it may at genesis.
//
// A charter's hash covers its base, which names the charter before. So an anchor
// also fixes every earlier charter, and those can be checked by their hashes alone.
type Anchor struct {
	Recovery  *Recovery // that began the charter's era and named its root key; nil in era 0
	Signature Signature
}

// SignAnchor returns a copy of a verified charter, anchored with its era's root key.
func (l *Lineage) SignAnchor(c Charter, root ed25519.PrivateKey) *Charter {
	c.Anchor = &Anchor{l.Recovery(c.Round.Generation.Era()), sign(root, anchorMessage(l.id, &c))}
	return &c
}

// SignAnchorBy is SignAnchor for a root key that may be in a token.
func (l *Lineage) SignAnchorBy(c Charter, root crypto.Signer) (*Charter, error) {
	signature, err := signBy(root, anchorMessage(l.id, &c))
	if err != nil {
		return nil, err
	}
	c.Anchor = &Anchor{l.Recovery(c.Round.Generation.Era()), signature}
	return &c, nil
}

// CheckAnchor applies rules A1 to A3 to an anchored charter. It needs no other charter.
func (l *Lineage) CheckAnchor(c *Charter) error {
	r := c.Anchor.Recovery
	era := c.Round.Generation.Era()
	var err error
	switch {
	case r == nil && era > 0, r != nil && r.Era() != era:
		err = errors.New("it lacks the recovery of its charter's era")
	case !c.Base.Round.Less(c.Round):
		err = errors.New("its charter's base is not of an earlier round")
	case r != nil:
		err = l.AddRecovery(r)
	}
	err = cmp.Or(err, verify(l.rootUnder(r), anchorMessage(l.id, c), c.Anchor.Signature),
		c.Acceptors.Check(l.genesis.Policy.LeastAcceptors), c.Matchmakers().Check(l.genesis.Policy.LeastMatchmakers))
	if err != nil {
		return fmt.Errorf("anchor: %w", err)
	}
	return nil
}

func anchorMessage(log Hash, charter *Charter) []byte {
	hash := charter.Hash()
	return message(kindAnchor, func(c *Codec) {
		log.Code(c)
		hash.Code(c)
	})
}

func (a *Anchor) Code(c *Codec) {
	Optional(c, &a.Recovery)
	a.Signature.Code(c)
}
