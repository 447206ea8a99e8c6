package liar

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"example.com/kestrel/internal/consensus/paxos"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/enrol"
	"example.com/kestrel/internal/node/config"
	"example.com/kestrel/internal/peer"
	"example.com/kestrel/ledger"
)

// Tricks stand between a rogue's honest core and the network. Each may change the message, and
// drops it by returning false. They run with the rogue locked, so of its methods they may call only Send and Sign.
type Tricks struct {
	Hear func(from ledger.Key, m paxos.Message) bool
	Say  func(e *paxos.Envelope) bool

	History func(from ledger.Key, frame []byte) // is given the frames of the history topic
	Relay   func(from ledger.Key, frame []byte) // and of the relay's
}

// A Rogue is a corrupt node inside the caller's process. Until it is given tricks it passes for an honest
// node that has restarted with an empty disk. It keeps the log in memory, and serves no clients and no history.
type Rogue struct {
	Config  *config.Node
	Seat    ledger.Seat
	Network *peer.Network // for frames that are not the core's

	mu      sync.Mutex
	liar    *liar
	now     func() time.Time
	stop    context.CancelFunc
	ticking sync.WaitGroup
}

// Listen joins the network with a node's key and address, and no core. The node itself must be off.
func Listen(c *config.Node, receive func(from ledger.Key, topic peer.Topic, frame []byte)) (*peer.Network, error) {
	network, err := peer.Listen(peer.Config{
		Listen: c.PeerListen, Advertise: c.PeerAdvertise, Credentials: c.Credentials, Log: c.Genesis.ID(), Logger: slog.New(slog.DiscardHandler),
		Receive: func(from ledger.Key, topic peer.Topic, frame []byte) error { receive(from, topic, frame); return nil },
	})
	if err != nil {
		return nil, err
	}
	for _, founder := range c.Genesis.Founders {
		network.Learn(founder.Enrolment.Key, founder.PeerAddress)
	}
	return network, nil
}

// NewRogue starts a rogue with a node's key and address. The node itself must be off.
func NewRogue(c *config.Node) (_ *Rogue, err error) {
	r := &Rogue{Config: c, now: time.Now}
	r.mu.Lock() // frames wait for the core
	defer r.mu.Unlock()
	if r.Network, err = Listen(c, func(from ledger.Key, topic peer.Topic, bytes []byte) { r.turn(&frame{from, topic, bytes}) }); err != nil {
		return nil, err
	}
	r.liar = newLiar(c, r.Network, enrol.NewIncarnation(), 1, time.Now())
	r.Seat = r.liar.seat
	var ctx context.Context
	ctx, r.stop = context.WithCancel(context.Background())
	r.ticking.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(tickEvery) {
			r.turn(nil)
		}
	})
	return r, nil
}

func (r *Rogue) turn(in *frame) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.liar.turn(r.now(), in)
}

// Close ends the rogue. It may be called more than once.
func (r *Rogue) Close() {
	r.stop()
	r.ticking.Wait()
	_ = r.Network.Close() // fails only if it is closed already
}

// Play replaces the rogue's tricks.
func (r *Rogue) Play(tricks Tricks) { r.Do(func(*paxos.Core) { r.liar.tricks = tricks }) }

// SetClock replaces the clock of the rogue's core. It is read with the rogue locked.
func (r *Rogue) SetClock(now func() time.Time) { r.Do(func(*paxos.Core) { r.now = now }) }

// Do runs f with the rogue locked, so f may use the core and whatever the tricks use.
func (r *Rogue) Do(f func(*paxos.Core)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	f(r.liar.faces[0].Core)
}

// Status returns the view of the rogue's core.
func (r *Rogue) Status() (s *paxos.Status) {
	r.Do(func(core *paxos.Core) { s = core.Status() })
	return s
}

// Await returns once the condition holds. The condition runs with the rogue locked.
func (r *Rogue) Await(ctx context.Context, what string, condition func(*paxos.Status) bool) error {
	for held := false; ; time.Sleep(tickEvery) {
		if r.Do(func(core *paxos.Core) { held = condition(core.Status()) }); held {
			return nil
		}
		if ctx.Err() != nil {
			return fmt.Errorf("waiting until %s: %w", what, ctx.Err())
		}
	}
}

// Lead returns once the rogue leads a certified round. It takes the lead by pretending to have been handed it.
func (r *Rogue) Lead(ctx context.Context) error {
	r.Do(func(*paxos.Core) { r.liar.orders.Leaders[0] = r.Config.Name })
	defer r.Do(func(*paxos.Core) { r.liar.orders.Leaders[0] = "" })
	return r.Await(ctx, "the rogue leads", func(s *paxos.Status) bool { return s.Leads() && s.Charter.Round.Leader == r.Seat })
}

// Send sends a message to other nodes, past the tricks. Messages to one node arrive in order, and in order with the core's.
func (r *Rogue) Send(m paxos.Message, to ...ledger.Key) {
	frame := paxos.Encode(m)
	for _, node := range to {
		if node != r.Seat.Node {
			r.Network.Send(node, peer.Blocks, frame)
		}
	}
}

// Sign signs any statement for the rogue's seat. The core does not know of it.
func (r *Rogue) Sign(s ledger.Statement) ledger.Statement {
	s.By = r.Seat
	return s.Sign(r.Config.Genesis.ID(), r.Config.Credentials.PrivateKey)
}

// State returns a copy of the replicated state, and the committed block that it follows. It needs the log from its start.
func (r *Rogue) State() (s *state.State, last ledger.Header, err error) {
	r.Do(func(core *paxos.Core) {
		s, last = state.New(core.Lineage), core.Status().Committed
		for height := ledger.Height(1); height <= last.Height && err == nil; height++ {
			commit, held := r.liar.faces[0].commits[height]
			if !held {
				err = fmt.Errorf("the rogue has skipped block %d", height)
				return
			}
			err = s.Reapply(commit.Blocks[height-commit.Blocks[0].Height])
		}
	})
	return s, last, err
}

// Blocks returns the committed blocks. It needs the log from its start.
func (r *Rogue) Blocks() (blocks []*ledger.Block, err error) {
	r.Do(func(core *paxos.Core) {
		for height := ledger.Height(1); height <= core.Status().Committed.Height; height++ {
			commit, held := r.liar.faces[0].commits[height]
			if !held {
				err = fmt.Errorf("the rogue has skipped block %d", height)
				return
			}
			blocks = append(blocks, commit.Blocks[height-commit.Blocks[0].Height].Block)
		}
	})
	return blocks, err
}

// Read returns the committed blocks from a height to the next certified one.
func (r *Rogue) Read(from ledger.Height, maxBytes int) (span *ledger.Span, err error) {
	r.Do(func(*paxos.Core) { span, err = r.liar.faces[0].read(from, maxBytes) })
	return span, err
}

// Spans returns the committed blocks with their certificates, and their lineage. It needs the log from its start.
// Only the packs that are small enough to ride in a proposal have their bodies.
func (r *Rogue) Spans() (spans []ledger.Span, lineage *ledger.Lineage, err error) {
	r.Do(func(core *paxos.Core) {
		lineage = core.Lineage
		for next := ledger.Height(1); next <= core.Status().Committed.Height; {
			var span *ledger.Span
			span, err = r.liar.faces[0].read(next, 0)
			if err != nil {
				return
			}
			spans = append(spans, *span)
			next = span.Certificate.Tip.Height + 1
		}
	})
	return spans, lineage, err
}
