package ledger

import (
	"cmp"
	"fmt"
	"slices"
)

// An Incarnation is a random number that a node draws when it is set up and at every start.
type Incarnation uint64

// A Seat is one incarnation of one node. Votes are cast by seats, not nodes, because a
// process cannot tell that its disk is last week's backup.
type Seat struct {
	Node        Key
	Incarnation Incarnation
}

// Compare orders seats by node, then incarnation.
func (s Seat) Compare(o Seat) int {
	return cmp.Or(s.Node.Compare(o.Node), cmp.Compare(s.Incarnation, o.Incarnation))
}

func (s Seat) String() string { return fmt.Sprintf("%v/%04x", s.Node, uint16(s.Incarnation)) }

func (s *Seat) Code(c *Codec) {
	s.Node.Code(c)
	Uint64(c, &s.Incarnation)
}

// MaxGroupSeats bounds a group, and with it the size of every quorum.
const MaxGroupSeats = 31

// A Group is the acceptors of a round or the matchmakers of a generation:
// seats of distinct nodes, in order.
type Group []Seat

// NewGroup puts seats in order.
func NewGroup(seats ...Seat) Group {
	return slices.SortedFunc(slices.Values(seats), Seat.Compare)
}

// Hash names the group in statements.
func (g Group) Hash() Hash { return digest(kindGroup, &g) }

// Has reports whether seat is in the group.
func (g Group) Has(seat Seat) bool { return slices.Contains(g, seat) }

// SeatOf returns node's seat in the group, if it has one.
func (g Group) SeatOf(node Key) (Seat, bool) {
	for _, seat := range g {
		if seat.Node == node {
			return seat, true
		}
	}
	return Seat{}, false
}

// Nodes lists the group's nodes, in order.
func (g Group) Nodes() []Key {
	nodes := make([]Key, len(g))
	for i, seat := range g {
		nodes[i] = seat.Node
	}
	return nodes
}

// Majority returns the least number of seats that is more than half of the group.
func (g Group) Majority() int { return len(g)/2 + 1 }

// margin returns how many old disks a quorum of the group allows for.
func (g Group) margin(policy uint8) int {
	if len(g) <= 2 {
		return 0 // such a group could never recover from a restart otherwise
	}
	return int(policy)
}

// Check requires a well-formed group with at least the given number of seats.
func (g Group) Check(least uint8) error {
	if len(g) < max(1, int(least)) || len(g) > MaxGroupSeats {
		return fmt.Errorf("group has %d seats, want %d to %d", len(g), max(1, least), MaxGroupSeats)
	}
	for i := 1; i < len(g); i++ {
		if g[i-1].Node.Compare(g[i].Node) >= 0 {
			return fmt.Errorf("group repeats node %v or has it out of order", g[i].Node)
		}
	}
	return nil
}

func (g *Group) Code(c *Codec) { List(c, (*[]Seat)(g)) }
