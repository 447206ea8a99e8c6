package paxos

import (
	"slices"

	"example.com/kestrel/ledger"
)

// maxIncarnations bounds the hard state of a node that restarts without end.
const maxIncarnations = 1024

// hardState is what a node's statements bind it to, apart from its blocks. It is
// small, and is written whole.
type hardState struct {
	incarnations []ledger.Incarnation // the seats that it may speak for

	promised ledger.Round    // it votes in no round below this
	tip      ledger.Proposal // the highest block that it has held; never goes down

	floor     ledger.Round      // it books nothing below this
	stopped   ledger.Generation // it books nothing in a generation below this
	successor ledger.Hash       // the group that it has named for generation stopped
	bookings  []booked          // all from the floor up, in order

	recovery *Recovery // after a fork, until a start finds that the new era has a commit
}

// booked is a booking with its group spelled out.
type booked struct {
	round     ledger.Round
	acceptors ledger.Group
}

// NewHardState returns the hard state of a node that has just been set up with the given incarnation.
func NewHardState(incarnation ledger.Incarnation) []byte {
	return ledger.Marshal(&hardState{incarnations: []ledger.Incarnation{incarnation}})
}

// recall returns the disk's hard state. Without one the node knows no old seat,
// and so signs nothing for any.
func recall(disk *Disk, start ledger.Proposal) hardState {
	var m hardState
	if ledger.Unmarshal(disk.HardState, &m) != nil {
		m = hardState{}
	}
	if m.tip.Height == 0 {
		m.tip = start
	}
	// Votes do not rewrite the hard state: the blocks themselves are their record.
	for _, span := range disk.Committed {
		m.raiseTip(&span.Blocks[len(span.Blocks)-1].Proposal)
	}
	for _, b := range disk.Pending {
		if !m.recovery.writesOff(b) {
			m.raiseTip(&b.Proposal)
		}
	}
	return m
}

// begin records a new seat. If there are too many, it forgets the oldest that is in no
// certified group.
func (m *hardState) begin(seat ledger.Seat, certified *ledger.Charter) {
	if len(m.incarnations) >= maxIncarnations {
		oldest := slices.IndexFunc(m.incarnations, func(incarnation ledger.Incarnation) bool {
			old := ledger.Seat{Node: seat.Node, Incarnation: incarnation}
			return !certified.Acceptors.Has(old) && !certified.Matchmakers().Has(old)
		})
		m.incarnations = slices.Delete(m.incarnations, oldest, oldest+1)
	}
	m.incarnations = append(m.incarnations, seat.Incarnation)
}

// raiseTip reports whether p was above the tip, which it then replaces.
func (m *hardState) raiseTip(p *ledger.Proposal) bool {
	if !above(&p.Header, &m.tip.Header) {
		return false
	}
	m.tip = *p
	return true
}

// above reports whether a is the higher tip. It is Tip.Above without the cost of hashing.
func above(a, b *ledger.Header) bool {
	return ledger.Tip{Round: a.Round, Height: a.Height}.Above(ledger.Tip{Round: b.Round, Height: b.Height})
}

// highest returns the highest round that the node has promised, held a block of, or booked.
func (m *hardState) highest() ledger.Round {
	highest := higher(m.promised, m.tip.Round)
	if n := len(m.bookings); n > 0 {
		highest = higher(highest, m.bookings[n-1].round)
	}
	return highest
}

func higher(a, b ledger.Round) ledger.Round {
	if a.Less(b) {
		return b
	}
	return a
}

// speaksFor returns this node's seat in the group, if its disk records that seat.
func (c *Core) speaksFor(group ledger.Group) (ledger.Seat, bool) {
	seat, ok := group.SeatOf(c.seat.Node)
	return seat, ok && slices.Contains(c.hardState.incarnations, seat.Incarnation)
}

// guardTip keeps the tip from going down, and must be called before each commit. A vote's
// only record on disk is its block, which a commit at or above its height discards.
// Normally that commit is then the higher tip. But in a forked log it may be of an
// earlier round, and then the old tip must be saved first.
func (c *Core) guardTip(certified ledger.Tip) {
	tip := &c.hardState.tip
	if certified.Round.Less(tip.Round) && c.chain.committed.Height < tip.Height && tip.Height <= certified.Height {
		c.remember()
	}
}

// remember writes the hard state. Pledges made afterwards wait for that write.
func (c *Core) remember() {
	c.out.Write = append(c.out.Write, Write{HardState: ledger.Marshal(&c.hardState)})
}

func (m *hardState) Code(c *ledger.Codec) {
	ledger.Each(c, &m.incarnations, func(incarnation *ledger.Incarnation) { ledger.Uint64(c, incarnation) })
	m.promised.Code(c)
	m.tip.Code(c)
	ledger.Optional(c, &m.recovery)
	m.floor.Code(c)
	ledger.Uint64(c, &m.stopped)
	m.successor.Code(c)
	ledger.Each(c, &m.bookings, func(b *booked) {
		b.round.Code(c)
		b.acceptors.Code(c)
	})
}
