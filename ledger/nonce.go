package ledger

// A Nonce is a reader's random challenge. A committed header that depends on a nonce was made
// after the nonce was drawn. So every append acknowledged before then is in that block or below it.
type Nonce [32]byte

// Leaf returns the hash at which the nonce's path starts.
func (n Nonce) Leaf() Hash { return LeafHash(n[:]) }

// A Step joins a hash with its sibling, on the way to a root.
type Step struct {
	OnLeft  bool // the sibling is
	Sibling Hash
}

// A NoncePath leads from a nonce, through the trees of any nodes that gathered it with
// others, to a header's Nonces. Its shape is free, since any chain of hashes shows which came first.
type NoncePath []Step

// Steps returns the path of leaf index, with the side of each sibling.
func (t Tree) Steps(index int) NoncePath {
	var path NoncePath
	for _, level := range t {
		if sibling := index ^ 1; sibling < len(level) {
			path = append(path, Step{sibling < index, level[sibling]})
		}
		index /= 2
	}
	return path
}

// Follows reports whether path shows that the header was made after the nonce.
func (h *Header) Follows(nonce Nonce, path NoncePath) bool {
	hash := nonce.Leaf()
	for _, step := range path {
		if step.OnLeft {
			hash = join(step.Sibling, hash)
		} else {
			hash = join(hash, step.Sibling)
		}
	}
	return hash == h.Nonces
}

func (p *NoncePath) Code(c *Codec) {
	Each(c, (*[]Step)(p), func(s *Step) {
		c.Bool(&s.OnLeft)
		s.Sibling.Code(c)
	})
}
