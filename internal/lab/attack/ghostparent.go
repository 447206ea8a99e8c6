package attack

import (
	"context"
	"slices"
	"sync/atomic"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/consensus/paxos"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/dev"
	"example.com/kestrel/internal/follow"
	"example.com/kestrel/internal/lab/faults/plant"
	"example.com/kestrel/internal/lab/liar"
	"example.com/kestrel/internal/peer"
	"example.com/kestrel/ledger"
)

func init() {
	register(Attack{
		Name:     "ghost-parent",
		Story:    "a leader has the replica below it commit a ghost, and stays its primary parent while the log goes on",
		Lockstep: true,
		Cluster:  dev.Options{Replicas: 5},
		Rate:     noLoad,
		Play:     playGhostParent,
		WithoutFix: []plant.Edit{
			{File: "internal/forkdetector/contacts.go", Old: "if len(parents) > 1 {", New: "if false {"},
		},
	})
}

func playGhostParent(ctx context.Context, s *Scene) error {
	h, err := newHaunting(ctx, s, 2)
	if err != nil {
		return err
	}
	var victim string
	var child ledger.Key
	err = h.Await(ctx, "the replicas have joined", func(status *paxos.Status) bool {
		replicas := slices.DeleteFunc(slices.Clone(status.Membership.Members), func(m state.Member) bool { return !m.Replica })
		place := slices.IndexFunc(status.Membership.Acceptors(), func(m *state.Member) bool { return m.Key() == h.Seat.Node })
		if place < len(replicas) { // the plan puts one of the first replicas below each acceptor, in order
			child = replicas[place].Key()
			victim = status.Membership.NameOf(child)
		}
		return victim != ""
	})
	if err != nil {
		return err
	}
	ward, err := s.plainClient(victim)
	if err != nil {
		return err
	}
	if _, err := ward.ReadPage(ctx, &api.ReadRequest{}); err != nil { // a node's first read is always fresh
		return err
	}
	parent := newFalseParent(ctx, h.Rogue, child)
	tricks := h.clocks.wrap(liar.Tricks{Hear: h.hear, Say: h.say})
	tricks.Relay = parent.receive
	h.Play(tricks)
	if err := awaitTrue(ctx, "the liar is the primary parent", parent.primary.Load); err != nil {
		return err
	}
	ghost, err := h.certifyGhost(ctx)
	if err != nil {
		return err
	}
	parent.ghost.Store(ghost)
	if err := s.awaitHeight(ctx, victim, ghost.Certificate.Tip.Height); err != nil {
		return err
	}
	if err := h.hide(ctx, nil); err != nil {
		return err
	}
	h.Play(liar.Tricks{Say: func(*paxos.Envelope) bool { return false }, Relay: parent.receive})

	s.Forker = h.Config.Name
	s.ExpectHalt = true
	if s.awaitConviction(ctx, h.Config.Name) {
		return nil
	}
	s.Harm("%s has committed a block that the log goes on without, and the cluster knows of no fork", victim)
	page, err := ward.ReadPage(ctx, &api.ReadRequest{From: uint64(ghost.Blocks[0].First)})
	if err != nil {
		s.Say("%s gives no page: %v", victim, err)
	} else if slices.ContainsFunc(page.Entries, func(e *api.Entry) bool { return string(e.Payload) == forgedOrder }) {
		s.Harm("%s still gives its hospital %q", victim, forgedOrder)
	}
	return nil
}

// A falseParent feeds one replica. Once it has a ghost, it says that the log ends there.
type falseParent struct {
	relay   *follow.Relay
	child   ledger.Key
	primary atomic.Bool // the child has taken it for its primary parent
	ghost   atomic.Pointer[ledger.Span]
}

func newFalseParent(ctx context.Context, rogue *liar.Rogue, child ledger.Key) *falseParent {
	p := &falseParent{child: child}
	config := follow.RelayConfig{
		Read: func(from ledger.Height, maxBytes int) (*ledger.Span, error) {
			if ghost := p.ghost.Load(); ghost != nil && from == ghost.Certificate.Tip.Height {
				return ghost, nil
			}
			return rogue.Read(from, maxBytes)
		},
		Send:    func(to ledger.Key, frame []byte) { rogue.Network.Send(to, peer.Relay, frame) },
		Differs: func(ledger.Height, ledger.Hash) bool { return false },
		Wake:    func() {},
		Admit:   func([]state.NodeInfo) {},
	}
	rogue.Do(func(core *paxos.Core) { config.Lineage = core.Lineage })
	p.relay = follow.NewRelay(config, rogue.Status())
	go func() {
		for pause(ctx, lieEvery) {
			status := *rogue.Status()
			status.Leader = rogue.Seat
			if ghost := p.ghost.Load(); ghost != nil {
				status.Committed = ghost.Blocks[0].Header
			}
			p.relay.Publish(&status)
			p.primary.Store(p.relay.Heard()(status.Membership.Index(child))) // only a primary parent is given the census
		}
	}()
	return p
}

func (p *falseParent) receive(from ledger.Key, frame []byte) {
	if from == p.child {
		_ = p.relay.Receive(from, frame) // a liar has no one to complain to
	}
}
