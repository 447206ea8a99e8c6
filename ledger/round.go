package ledger

import (
	"bytes"
	"cmp"
	"fmt"
)

// A Generation counts the groups of matchmakers, from 0.
type Generation uint64

// A Round is one leader's turn at extending the log. Genesis has the zero round.
type Round struct {
	Generation Generation
	Number     uint64
	Leader     Seat
}

// Compare orders rounds by generation, number and leader.
func (r Round) Compare(o Round) int {
	return cmp.Or(cmp.Compare(r.Generation, o.Generation), cmp.Compare(r.Number, o.Number), r.Leader.Compare(o.Leader))
}

// Less reports whether r comes before o.
func (r Round) Less(o Round) bool { return r.Compare(o) < 0 }

// MaxRound returns the highest of the rounds.
func MaxRound(highest Round, others ...Round) Round {
	for _, r := range others {
		if highest.Less(r) {
			highest = r
		}
	}
	return highest
}

// String gives GENERATION.NUMBER. After a recovery it begins with "ERA:", as a mark does, and counts generations from the era's first.
func (r Round) String() string {
	text := fmt.Sprintf("%d.%d", r.Generation%eraGenerations, r.Number)
	if era := r.Generation.Era(); era > 0 {
		return fmt.Sprintf("%d:%s", era, text)
	}
	return text
}

func (r *Round) Code(c *Codec) {
	Uint64(c, &r.Generation)
	Uint64(c, &r.Number)
	r.Leader.Code(c)
}

// A Booking is what a matchmaker records: which acceptors own a round.
type Booking struct {
	Round     Round
	Acceptors Hash
}

// Compare orders bookings by round, then acceptors.
func (b Booking) Compare(o Booking) int {
	return cmp.Or(b.Round.Compare(o.Round), bytes.Compare(b.Acceptors[:], o.Acceptors[:]))
}

func (b *Booking) Code(c *Codec) {
	b.Round.Code(c)
	b.Acceptors.Code(c)
}
