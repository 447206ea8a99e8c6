package ledger

import "slices"

// An Excerpt is a statement as it is signed: with the size and Merkle root of
// its list in place of the list. Proofs hold excerpts, so that a liar cannot
// make the proof against it large by padding its list.
type Excerpt struct {
	Statement // but for Listed, which is ignored
	ListCount uint64
	ListRoot  Hash
}

func (s *Statement) excerpt() Excerpt {
	if !s.lists() {
		return Excerpt{Statement: *s}
	}
	e := Excerpt{*s, uint64(len(s.Listed)), Root(bookingLeaves(s.Listed))}
	e.Listed = nil
	return e
}

func (e *Excerpt) message(log Hash) []byte {
	return message(e.Kind, func(c *Codec) {
		log.Code(c)
		e.codeSigned(c)
	})
}

func (e *Excerpt) codeSigned(c *Codec) {
	e.codeClaim(c)
	if e.lists() {
		Uint64(c, &e.ListCount)
		e.ListRoot.Code(c)
	}
}

func (e *Excerpt) Code(c *Codec) {
	Byte(c, &e.Kind)
	e.codeSigned(c)
	e.Signature.Code(c)
}

func bookingLeaves(list []Booking) []Hash {
	leaves := make([]Hash, len(list))
	for i := range list {
		leaves[i] = LeafHash(Marshal(&list[i]))
	}
	return leaves
}

func ascending(list []Booking) bool {
	for i := 1; i < len(list); i++ {
		if list[i-1].Compare(list[i]) >= 0 {
			return false
		}
	}
	return true
}

// A Gap shows that an ascending list lacks a booking: the bookings below and above it stand
// side by side. Below is nil at the start of the list, and Above at its end.
type Gap struct {
	Index        uint64 // where the booking belongs
	Below, Above *Neighbour
}

// A Neighbour is a listed booking with its Merkle path.
type Neighbour struct {
	Booking Booking
	Path    []Hash
}

func newGap(list []Booking, missing Booking) *Gap {
	i, _ := slices.BinarySearchFunc(list, missing, Booking.Compare)
	gap := &Gap{Index: uint64(i)}
	tree := NewTree(bookingLeaves(list))
	if i > 0 {
		gap.Below = &Neighbour{list[i-1], tree.Path(i - 1)}
	}
	if i < len(list) {
		gap.Above = &Neighbour{list[i], tree.Path(i)}
	}
	return gap
}

// shows reports whether the gap proves that the excerpt's list lacks the missing booking.
func (g *Gap) shows(in *Excerpt, missing Booking) bool {
	at := func(n *Neighbour, index uint64) bool {
		return includes(in.ListRoot, in.ListCount, index, LeafHash(Marshal(&n.Booking)), n.Path)
	}
	below := g.Below == nil && g.Index == 0 ||
		g.Below != nil && g.Index > 0 && g.Below.Booking.Compare(missing) < 0 && at(g.Below, g.Index-1)
	above := g.Above == nil && g.Index == in.ListCount ||
		g.Above != nil && g.Above.Booking.Compare(missing) > 0 && at(g.Above, g.Index)
	return below && above
}

func (g *Gap) Code(c *Codec) {
	Uint64(c, &g.Index)
	Optional(c, &g.Below)
	Optional(c, &g.Above)
}

func (n *Neighbour) Code(c *Codec) {
	n.Booking.Code(c)
	List(c, &n.Path)
}
