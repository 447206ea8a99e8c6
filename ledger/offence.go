package ledger

import "slices"

// An Offence is what a proof shows. The words are part of the format.
type Offence string

// The first six are two firm statements that an honest seat never signs together.
const (
	DoubleProposal   Offence = "double proposal"
	DoubleVote       Offence = "double vote"
	HiddenVote       Offence = "hidden vote"
	BrokenYield      Offence = "broken yield"
	HiddenRound      Offence = "hidden round"
	DoubleSuccession Offence = "double succession"

	// WrongVouch is such a pair in which whatever is recalled was vouched for. It names the node
	// and the operator: the node lied or ran from an old disk, and the operator gave their word that the disk was sound.
	WrongVouch Offence = "wrong vouch"
	// LostState is two quorums whose common members all contradict themselves,
	// none firmly. Each lied or ran from an old disk; nothing can tell which.
	LostState Offence = "lost state"
)

// Lie reports whether the offence is one of the six that convict a node. The
// others may come of an honest mistake with a disk, and so are proved only with the [Fork] that they caused.
func (o Offence) Lie() bool { return o != WrongVouch && o != LostState }

// Contradiction names the offence, if any, in one seat's saying a and b, where
// b is the one that hides something. It checks no signature, and takes no
// account of whether they are recalled.
func Contradiction(a, b *Statement) Offence {
	return contradiction(a, b, func(booking Booking) bool {
		_, listed := slices.BinarySearchFunc(b.Listed, booking, Booking.Compare)
		return !listed
	})
}

// contradiction is Contradiction, where omits says whether b's list lacks a booking. It must
// read only the fields that each kind of statement signs, because anyone can set the others.
func contradiction(a, b *Statement, omits func(Booking) bool) Offence {
	// b claims to name the highest block from the rounds below its own.
	hides := func(tip Tip) bool { return tip.Round.Less(b.Round) && tip.Above(b.Tip) }
	are := func(first, second Kind) bool { return a.By == b.By && a.Kind == first && b.Kind == second }
	switch {
	case are(KindProposal, KindProposal) && a.Header.Excludes(b.Header):
		return DoubleProposal
	case are(KindVote, KindVote) && a.Tip.Round == b.Tip.Round && a.Tip.Height == b.Tip.Height && a.Tip != b.Tip:
		return DoubleVote
	case are(KindVote, KindPromise) && hides(a.Tip):
		return HiddenVote
	case are(KindProposal, KindYield) && hides(a.Header.Tip()):
		return BrokenYield
	case a.Round.Generation != b.Round.Generation: // the matchmakers' offences, below, are within one generation
	case are(KindMatch, KindStop), are(KindMatch, KindMatch) && a.Round.Less(b.Round):
		if !a.Round.Less(b.Floor) && omits(a.booking()) {
			return HiddenRound
		}
	case are(KindStop, KindStop) && a.Group != b.Group:
		return DoubleSuccession
	}
	return ""
}

func (s *Statement) booking() Booking { return Booking{s.Round, s.Group} }

// Above is [Tip.Above] without the cost of hashing.
func (h *Header) Above(o *Header) bool {
	return Tip{Round: h.Round, Height: h.Height}.Above(Tip{Round: o.Round, Height: o.Height})
}

// Excludes reports whether h and o are of one round and cannot be on one chain.
func (h *Header) Excludes(o *Header) bool {
	low, high := h, o
	if low.Height > high.Height {
		low, high = high, low
	}
	switch {
	case low.Round != high.Round:
		return false
	case low.Height == high.Height:
		return *low != *high
	case low.Charter != high.Charter || low.First > high.First || low.Count > uint64(high.First-low.First):
		return true
	default:
		return low.Height+1 == high.Height && low.Hash() != high.Parent
	}
}
