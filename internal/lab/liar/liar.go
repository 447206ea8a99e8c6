// Package liar is a corrupt node, for the lab. It is never part of `kestrel`.
//
// A liar holds a member's real key and speaks the real protocol, with two
// faces. Each face is an unmodified consensus core, and both have the same seat.
// They hear the same messages, and so think alike, until the liar is given two
// sides. From then on each face deals with one side only and is honest with it.
// Which offence that amounts to depends on what the sides go on to do.
//
// A [Rogue] is a liar with one face, which an attack drives message by message.
package liar

import (
	"math"
	"slices"
	"time"

	"example.com/kestrel/internal/consensus/chain"
	"example.com/kestrel/internal/consensus/mempool"
	"example.com/kestrel/internal/consensus/paxos"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/node/config"
	"example.com/kestrel/internal/peer"
	"example.com/kestrel/internal/store/blockstore"
	"example.com/kestrel/ledger"
)

const steerEvery = 50 * time.Millisecond

// Orders say how a liar behaves. With none it passes for an honest node.
type Orders struct {
	// Sides names the nodes that each face deals with. A node on both is an
	// accomplice. Once given, they must be in all later orders.
	Sides [2][]string
	// Leaders names the node that each face wants to lead, which may be the liar.
	Leaders [2]string
	Forgery *Forgery
}

type liar struct {
	network *peer.Network
	seat    ledger.Seat
	faces   []*face // two, or one in a Rogue
	tricks  Tricks
	orders  Orders
	forger
	steerAt time.Time
}

// A face keeps its log in memory, and vouches for it as if it were on a disk.
type face struct {
	*paxos.Core
	index   int
	commits map[ledger.Height]chain.Commit // by the height of each of their blocks
}

type frame struct {
	from  ledger.Key
	topic peer.Topic
	bytes []byte
}

func newLiar(c *config.Node, network *peer.Network, incarnation ledger.Incarnation, faces int, now time.Time) *liar {
	l := &liar{network: network, forger: forger{credentials: c.Credentials, log: c.Genesis.ID()}, faces: make([]*face, faces), seat: ledger.Seat{Node: c.Credentials.Key, Incarnation: incarnation}}
	nodeInfo := state.NodeInfo{Enrolment: *c.Credentials.Enrolment, PeerAddress: c.PeerAdvertise, ClientAddress: c.ClientAdvertise}
	for i := range l.faces {
		core := paxos.New(paxos.Config{
			Lineage: ledger.NewLineage(c.Genesis), Key: c.Credentials.PrivateKey, NodeInfo: nodeInfo, Incarnation: incarnation,
			CheckpointBytes: int(c.RetainBytes / 4),
		}, &chain.Disk{}, now)
		l.faces[i] = &face{Core: core, index: i, commits: map[ledger.Height]chain.Commit{}}
	}
	return l
}

func (l *liar) split() bool { return l.orders.Sides[0] != nil }

func (l *liar) onSide(side int, node ledger.Key) bool {
	return slices.Contains(l.orders.Sides[side], l.faces[side].Status().Membership.NameOf(node))
}

// turn gives both faces the time and a frame, if there is one, and acts for them.
func (l *liar) turn(now time.Time, in *frame) {
	for _, f := range l.faces {
		f.Observe(paxos.Holding{From: 1, Through: f.Status().Committed.Height, Evidence: true, Dispensable: math.MaxUint64}, 0)
		f.Tick(now)
	}
	if l.forge(); in != nil && !l.share(*in) {
		l.route(*in)
	}
	steering := now.After(l.steerAt)
	if steering {
		l.steerAt = now.Add(steerEvery)
	}
	for _, f := range l.faces {
		if steering {
			l.steer(f)
		}
		l.act(f)
	}
}

// route hands a frame to the faces that it is meant for. Accomplices tell each
// other which under the history topic, for which a liar has no other use.
func (l *liar) route(in frame) {
	if in.topic == peer.History && l.tricks.History != nil {
		l.tricks.History(in.from, in.bytes)
		return
	}
	if in.topic == peer.Relay && l.tricks.Relay != nil {
		l.tricks.Relay(in.from, in.bytes)
		return
	}
	for _, f := range l.faces {
		switch {
		case in.topic == peer.Gossip, l.split() && !l.onSide(f.index, in.from):
		case in.topic != peer.History:
			l.hear(f, in.from, in.bytes)
		case l.split() && l.onSide(1-f.index, in.from) && len(in.bytes) > 0 && int(in.bytes[0]) == f.index:
			l.hear(f, in.from, in.bytes[1:])
		}
	}
}

func (l *liar) hear(f *face, from ledger.Key, bytes []byte) {
	m, err := paxos.Decode(bytes)
	if err != nil {
		return
	}
	if l.tricks.Hear != nil && !l.tricks.Hear(from, m) {
		return
	}
	if c, ok := m.(*mempool.Copy); ok && c.Check(f.Lineage) != nil {
		return
	}
	// A face that is to give up the lead proposes nothing first. Sponsors offer their packs again.
	if _, offer := m.(*mempool.Offer); offer && l.split() && f.Leader() == l.seat && l.wanted(f) != l.seat.Node {
		return
	}
	_ = f.Step(from, m) // a liar has no one to complain to
}

// wanted returns the node that the face wants to lead: the present one, if it has no orders.
func (l *liar) wanted(f *face) ledger.Key {
	for _, member := range f.Status().Membership.Members {
		if member.Name() == l.orders.Leaders[f.index] {
			return member.Key()
		}
	}
	return f.Leader().Node
}

// steer moves the lead towards the node that the face wants. It takes the lead
// by pretending to have been handed it, which no other node can check.
func (l *liar) steer(f *face) {
	s, wanted := f.Status(), l.wanted(f)
	transfer := &paxos.Transfer{Certified: s.Committed.Charter, Generation: s.Membership.Generation, Acceptors: s.Charter.Acceptors.Nodes()}
	switch {
	case s.Leader.Node == wanted || !s.Charter.Acceptors.Has(l.seat) || !s.Charter.Matchmakers().Has(l.seat):
	case s.Leader == l.seat:
		l.send(f, paxos.Envelope{To: []ledger.Key{wanted}, Message: transfer})
	default:
		_ = f.Step(s.Leader.Node, transfer)
	}
}

// act carries out a face's effects, and those of what it says to itself.
func (l *liar) act(f *face) {
	for {
		effects := f.Effects()
		for _, commit := range effects.Commits {
			for _, b := range commit.Blocks {
				f.commits[b.Height] = commit
			}
		}
		for _, fetch := range effects.Serve {
			effects.Send = append(effects.Send, fetch.Complete(f.read))
		}
		for _, pledge := range effects.AfterSync {
			effects.Send = append(effects.Send, pledge.Sign())
		}
		for _, p := range effects.Store { // it keeps no body, and says that it does
			f.Synced(&p.PackHeader)
		}
		for _, want := range effects.Want {
			f.Synced(&want.Pack.PackHeader)
		}
		if len(effects.Send)+len(effects.Store)+len(effects.Want) == 0 {
			return
		}
		for _, e := range effects.Send {
			l.send(f, e)
		}
	}
}

func (l *liar) send(f *face, e paxos.Envelope) {
	if l.tricks.Say != nil && !l.tricks.Say(&e) {
		return
	}
	bytes := paxos.Encode(e.Message)
	_, booking := e.Message.(*paxos.Book)
	for _, to := range e.To {
		switch {
		case booking && !l.split() && to != l.seat.Node && to == f.Status().Leader.Node:
			// A leader that hears of the booking before it is asked to yield outranks it.
		case to == l.seat.Node:
			l.hear(f, to, bytes)
		case l.split() && l.onSide(0, to) && l.onSide(1, to):
			l.network.Send(to, peer.History, append([]byte{byte(f.index)}, bytes...))
		case l.onSide(f.index, to), !l.split() && f.index == 0:
			l.network.Send(to, peer.Blocks, bytes) // the topic that takes any size
		}
	}
}

// read returns the committed blocks from a height to the next certified one.
func (f *face) read(from ledger.Height, _ int) (*ledger.Span, error) {
	commit, held := f.commits[from]
	if !held {
		return nil, blockstore.ErrMissing
	}
	commit.Blocks = commit.Blocks[from-commit.Blocks[0].Height:]
	return commit.Span(), nil
}
