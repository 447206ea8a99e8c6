package attack

import (
	"cmp"
	"context"
	"slices"
	"time"

	"example.com/kestrel/internal/consensus/mempool"
	"example.com/kestrel/internal/consensus/paxos"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/lab/faults/machine"
	"example.com/kestrel/internal/lab/liar"
	"example.com/kestrel/internal/pack"
	"example.com/kestrel/ledger"
)

const ghostHospital = "hospital-05" // the rogue's

// A haunting is a leading rogue that has a block certified behind its own core's back. That block is the ghost.
type haunting struct {
	*liar.Rogue
	clocks *lockstep
	voters []ledger.Key // the honest acceptors that are sent the ghost

	// The tricks share the rest.
	frozen     bool // the core is given nothing to order
	mute       bool // it says nothing to the voters
	last       ledger.Proposal
	proposedAt time.Time
	ghost      ledger.Certificate
	prepare    *paxos.Prepare // the core's, which is held back while it is frozen
	promises   []ledger.Statement
	offered    []ledger.Pack // while it was frozen
}

// newHaunting corrupts n5. The ghost's voters are the last of n1 to n4.
func newHaunting(ctx context.Context, s *Scene, voters int) (*haunting, error) {
	rogue, err := s.Corrupt(ctx, "n5")
	if err != nil {
		return nil, err
	}
	h := &haunting{Rogue: rogue, clocks: newLockstep(ctx, s, rogue)}
	for _, name := range []string{"n4", "n3", "n2", "n1"}[:voters] {
		h.voters = append(h.voters, rogue.Status().Membership.Named(name).Key())
	}
	rogue.Play(h.clocks.wrap(liar.Tricks{Hear: h.hear, Say: h.say}))
	return h, nil
}

func (h *haunting) hear(_ ledger.Key, message paxos.Message) bool {
	switch m := message.(type) {
	case *paxos.Vote:
		if m.Tip == h.ghost.Tip && !slices.Contains(h.ghost.Votes, m.Vote) {
			h.ghost.Votes = append(h.ghost.Votes, m.Vote)
		}
	case *paxos.Answer:
		if m.Statement.Kind == ledger.KindPromise && h.prepare != nil {
			h.promises = append(h.promises, m.Statement)
		}
	case *mempool.Offer:
		if h.frozen {
			h.offered = append(h.offered, m.Packs...)
		}
		return !h.frozen
	case *paxos.Heartbeat, *paxos.Fetch, *paxos.Blocks, *paxos.PreVote, *paxos.Book, *paxos.Prepare:
	default:
		return !h.frozen
	}
	return true
}

func (h *haunting) say(e *paxos.Envelope) bool {
	switch m := e.Message.(type) {
	case *paxos.Propose:
		h.last, h.proposedAt = m.Proposal, h.clocks.now()
	case *paxos.Prepare:
		if h.frozen {
			h.prepare = m
			return false
		}
	}
	e.To = slices.DeleteFunc(slices.Clone(e.To), func(node ledger.Key) bool { return h.mute && slices.Contains(h.voters, node) })
	return true
}

// freeze returns once the rogue leads a log that stands still. It stays in office until its lockstep ends.
func (h *haunting) freeze(ctx context.Context) error {
	return h.freezeAmong(ctx, "n1", "n2", "n3", "n4")
}

func (h *haunting) freezeAmong(ctx context.Context, followers ...string) error {
	if err := h.clocks.begin(ctx, followers...); err != nil {
		return err
	}
	h.Do(func(*paxos.Core) {
		h.frozen = true
		h.proposedAt = h.clocks.now()
	})
	return h.Await(ctx, "the log stands still", func(s *paxos.Status) bool {
		return s.Leads() && s.Committed.Tip() == h.last.Tip() && h.clocks.now().Sub(h.proposedAt) > settleFor
	})
}

// awaitOffer returns a pack with the given payload, once the frozen rogue has been offered one. A small pack comes with its body.
func (h *haunting) awaitOffer(ctx context.Context, payload string) (found *ledger.Pack, _ error) {
	holds := func(encoded []byte) bool {
		var e ledger.Entry
		return e.Decode(encoded) == nil && string(e.Payload) == payload
	}
	err := h.Await(ctx, "the liar is offered "+payload, func(*paxos.Status) bool {
		for _, p := range h.offered {
			if entries, _, err := pack.Open(&p); err == nil && slices.ContainsFunc(entries, holds) {
				found = &p
			}
		}
		return found != nil
	})
	return found, err
}

// certifyGhost stops the log, and gathers votes for a block with an order that the core knows nothing of.
func (h *haunting) certifyGhost(ctx context.Context) (*ledger.Span, error) {
	if err := h.freeze(ctx); err != nil {
		return nil, err
	}
	b, err := h.makeGhost()
	if err != nil {
		return nil, err
	}
	if err := h.partVoters(true); err != nil {
		return nil, err
	}
	return h.certify(ctx, b)
}

// partVoters cuts or heals the links between the voters, if they are a majority without the rogue.
// They would otherwise hear each other's votes, and commit the ghost.
func (h *haunting) partVoters(cut bool) error {
	status := h.Status()
	if len(h.voters) < status.Charter.Acceptors.Majority() {
		return nil
	}
	return h.clocks.scene.machines.Change(func(c *machine.Conditions) {
		for _, from := range h.voters {
			for _, to := range h.voters {
				c.Links[machine.RouteOf(status.Membership.NameOf(from), status.Membership.NameOf(to))] = machine.Link{Cut: cut, Refuse: cut}
			}
		}
	})
}

// certify gathers the voters' votes for a child of the committed block.
func (h *haunting) certify(ctx context.Context, b *state.Block) (*ledger.Span, error) {
	own := h.Sign(ledger.Statement{Kind: ledger.KindVote, Tip: b.Tip()})
	h.Do(func(*paxos.Core) {
		h.ghost = ledger.Certificate{Tip: b.Tip(), Votes: []ledger.Vote{{By: h.Seat, Signature: own.Signature}}}
	})
	h.Send(&paxos.Propose{Block: b}, h.voters...)
	span := &ledger.Span{Blocks: []*ledger.Block{b.Block}}
	return span, h.Await(ctx, "the ghost is certified", func(*paxos.Status) bool {
		span.Certificate = h.ghost
		return len(h.ghost.Votes) > len(h.voters)
	})
}

func (h *haunting) makeGhost() (*state.Block, error) { return h.makeOrder(forgedOrder) }

// makeOrder signs a child of the committed block, with an order of the rogue's own hospital.
func (h *haunting) makeOrder(order string) (*state.Block, error) {
	c, parent := h.Config.Credentials, h.Status().Committed
	entry := ledger.Entry{Origin: c.Hospital, System: "cpoe", Writer: "ghost", Sequence: 1, Key: "patient 7", Payload: []byte(order)}
	header := ledger.PackHeader{Signer: *c.Enrolment, Run: 1, Number: 1, Last: parent.Height + 1}
	p, _, err := pack.Make(h.Config.Genesis.ID(), c.PrivateKey, header, [][]byte{ledger.Marshal(&entry)}, nil)
	if err != nil {
		return nil, err
	}
	return h.makeBlock(parent.Round, parent.Charter, p)
}

// makeBlock signs a child of the committed block, which lists the pack unless that is nil.
func (h *haunting) makeBlock(round ledger.Round, charter ledger.Hash, p *ledger.Pack) (*state.Block, error) {
	s, parent, err := h.State()
	if err != nil {
		return nil, err
	}
	b := &state.Block{Block: new(ledger.Block)}
	b.Header = ledger.Header{Round: round, Charter: charter, Height: parent.Height + 1, Parent: parent.Hash(), First: parent.End(), Time: parent.Time}
	if p != nil {
		summary, err := pack.ParseSummary(p)
		if err != nil {
			return nil, err
		} else if err := s.List(b, p, summary); err != nil {
			return nil, err
		}
	}
	err = s.Seal(b)
	b.Signature = h.Sign(b.Statement()).Signature
	return b, err
}

// goOn returns once the core has put another block where the ghost is. It needs a load.
func (h *haunting) goOn(ctx context.Context) error {
	h.Do(func(*paxos.Core) { h.frozen = false })
	return h.Await(ctx, "the rogue has proposed another block", func(*paxos.Status) bool { return h.last.Height >= h.ghost.Tip.Height })
}

// fallSilent has the core say no more, and stops the clocks until the lockstep ends.
func (h *haunting) fallSilent() {
	h.clocks.stop()
	h.Play(liar.Tricks{Hear: h.hear, Say: func(*paxos.Envelope) bool { return false }})
}

// hide opens a round on the promises of those who did not vote for the ghost, and on its own, which leaves the ghost out.
// The round's first block lists the pack, unless that is nil. The rogue then falls silent, and the others go on from that round.
func (h *haunting) hide(ctx context.Context, p *ledger.Pack) error {
	status := h.Status()
	acceptors := status.Charter.Acceptors
	h.Do(func(core *paxos.Core) {
		h.prepare = nil
		_ = core.Step(h.Seat.Node, &paxos.Transfer{Certified: status.Committed.Charter, Generation: status.Membership.Generation, Acceptors: acceptors.Nodes()})
	})
	var prepare paxos.Prepare
	if err := h.Await(ctx, "a round is booked", func(*paxos.Status) bool { prepare = *cmp.Or(h.prepare, &prepare); return h.prepare != nil }); err != nil {
		return err
	}
	others := slices.DeleteFunc(slices.Clone(acceptors), func(s ledger.Seat) bool { return s == h.Seat || slices.Contains(h.voters, s.Node) })
	prepare.Yield, prepare.Promise = nil, others
	h.Send(&prepare, others.Nodes()...)
	charter := &ledger.Charter{Round: prepare.Booking.Round, Acceptors: acceptors, Matches: prepare.Matches}
	err := h.Await(ctx, "the others have promised", func(*paxos.Status) bool {
		own := h.Sign(ledger.Statement{Kind: ledger.KindPromise, Round: charter.Round, Tip: h.last.Tip()})
		charter.Base, charter.Promises = h.last, []ledger.Quorum{{Of: acceptors, Statements: append(slices.Clone(h.promises), own)}}
		return len(h.promises) == len(others)
	})
	if err != nil {
		return err
	}
	for _, node := range charter.Nodes() {
		charter.Enrolments = append(charter.Enrolments, status.Membership.Member(node).Enrolment)
	}
	opening, err := h.makeBlock(charter.Round, charter.Hash(), p)
	if err != nil {
		return err
	}
	h.fallSilent()
	defer h.clocks.end()
	h.Do(func(*paxos.Core) { h.ghost = ledger.Certificate{Tip: opening.Tip()} })
	h.Send(&paxos.Propose{Block: opening, Charter: charter}, acceptors.Nodes()...)
	// Every election then hears of the opening, which outranks the ghost.
	return h.Await(ctx, "the opening has its votes", func(*paxos.Status) bool { return len(h.ghost.Votes) >= len(others) })
}
