package safety

import (
	"crypto/ed25519"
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
	tip      ledger.Proposal // the highest block that it has held

	floor     ledger.Round      // it books nothing at or below this
	stopped   ledger.Generation // it books nothing in a generation below this
	successor ledger.Hash       // the group that it has named for generation stopped
	bookings  []Booking         // all from the floor up, in order

	era      ledger.Generation // the first of its era; pending blocks of earlier ones are written off
	recovery []byte            // kept for the caller, until the era has a commit
}

// NewHardState returns the hard state of a node that has just been set up with the given incarnation.
func NewHardState(incarnation ledger.Incarnation) []byte {
	return ledger.Marshal(&hardState{incarnations: []ledger.Incarnation{incarnation}})
}

// NewEra returns the hard state with which a node enters the era that begins with the given generation.
// It knows none of the node's earlier seats, so leaving a branch contradicts nothing that they signed.
// The incarnations must never have signed anything. [Signer.Recovery] gives recovery back.
func NewEra(first ledger.Generation, incarnations []ledger.Incarnation, recovery []byte) []byte {
	return ledger.Marshal(&hardState{
		incarnations: incarnations, promised: ledger.Round{Generation: first}, stopped: first, era: first, recovery: recovery,
	})
}

// A Disk is what the signer needs of a node's disk. Votes do not rewrite
// the hard state: the blocks themselves are their record.
type Disk struct {
	HardState []byte // without one the node knows no earlier seat, and so signs nothing for any
	Committed []ledger.Span
	Pending   []*ledger.Block
}

// Open returns the signer of a new incarnation. The signer calls write to queue
// each new hard state. The caller must call [Signer.Begin] before it asks for any statement.
func Open(start ledger.Proposal, key ed25519.PrivateKey, incarnation ledger.Incarnation, disk Disk, write func([]byte)) *Signer {
	s := &Signer{
		log: start.Charter, key: key, seat: ledger.Seat{Node: ledger.KeyOf(key), Incarnation: incarnation},
		hard: disk.read(), write: write, proposed: start,
	}
	if s.hard.tip.Height == 0 {
		s.hard.tip = start
	}
	return s
}

func (d Disk) read() (h hardState) {
	if ledger.Unmarshal(d.HardState, &h) != nil {
		h = hardState{}
	}
	for _, span := range d.Committed {
		h.raiseTip(&span.Blocks[len(span.Blocks)-1].Proposal)
	}
	for _, b := range d.Pending {
		if b.Round.Generation >= h.era {
			h.raiseTip(&b.Proposal)
		}
	}
	return h
}

// Recovery returns what [Signer.Recovery] would.
func (d Disk) Recovery() []byte { return d.read().recovery }

// Unused returns the incarnation that [NewHardState] was given, if the hard state has not changed since.
func (d Disk) Unused() (incarnation ledger.Incarnation, ok bool) {
	incarnations := d.read().incarnations
	if len(incarnations) != 1 {
		return incarnation, false
	}
	return incarnations[0], string(d.HardState) == string(NewHardState(incarnations[0]))
}

// Highest returns the highest round that the disk shows the node to have promised, booked or held a block of.
func (d Disk) Highest() ledger.Round { return (&Signer{hard: d.read()}).Highest() }

// Highest returns the highest round that the node has promised, booked, yielded to or held a block of.
func (s *Signer) Highest() ledger.Round {
	return ledger.MaxRound(s.hard.promised, s.hard.tip.Round, s.LastBooking().Round, s.yielded, s.proposed.Round)
}

// Begin records the new seat, given the last certified charter. If the disk knows too many
// seats, it forgets the oldest that is in neither of that charter's groups.
func (s *Signer) Begin(certified *ledger.Charter, committed ledger.Round) {
	if len(s.hard.incarnations) >= maxIncarnations {
		oldest := slices.IndexFunc(s.hard.incarnations, func(incarnation ledger.Incarnation) bool {
			old := ledger.Seat{Node: s.seat.Node, Incarnation: incarnation}
			return !certified.Acceptors.Has(old) && !certified.Matchmakers().Has(old)
		})
		s.hard.incarnations = slices.Delete(s.hard.incarnations, oldest, oldest+1)
	}
	s.hard.incarnations = append(s.hard.incarnations, s.seat.Incarnation)
	if committed.Generation >= s.hard.era {
		s.hard.recovery = nil
	}
	s.Save()
}

// Recovery returns what was given to [NewEra], unless a start has since found a commit of that era.
func (s *Signer) Recovery() []byte { return s.hard.recovery }

// Save queues a write of the hard state.
func (s *Signer) Save() {
	s.savedTip = s.hard.tip
	s.write(ledger.Marshal(&s.hard))
}

func (h *hardState) raiseTip(p *ledger.Proposal) {
	if p.Above(&h.tip.Header) {
		h.tip = *p
	}
}

func (h *hardState) Code(c *ledger.Codec) {
	ledger.Each(c, &h.incarnations, func(incarnation *ledger.Incarnation) { ledger.Uint64(c, incarnation) })
	h.promised.Code(c)
	h.tip.Code(c)
	h.floor.Code(c)
	ledger.Uint64(c, &h.stopped)
	h.successor.Code(c)
	ledger.Each(c, &h.bookings, func(b *Booking) {
		b.Round.Code(c)
		b.Acceptors.Code(c)
	})
	ledger.Uint64(c, &h.era)
	c.Bytes(&h.recovery)
}
