package attack

import (
	"context"
	"errors"
	"slices"
	"time"

	"example.com/kestrel/audit"
	"example.com/kestrel/internal/consensus/mempool"
	"example.com/kestrel/internal/consensus/paxos"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/lab/faults/plant"
	"example.com/kestrel/internal/lab/liar"
	"example.com/kestrel/ledger"
)

func init() {
	register(Attack{
		Name:     "frame",
		Story:    "a leader signs nothing false, but uses heartbeats and old answers to make an honest node open one round twice",
		Lockstep: true,
		Play:     playFrame,
		// Either fix alone defeats it: the signer's rule, or a node's never doubting its own round.
		WithoutFix: append([]plant.Edit{
			{File: "internal/consensus/safety/signer.go", Old: "h.Round == last.Round && !follows(last, &h), ", New: ""},
		}, boundFromHighest...),
	})
}

const (
	// farNumber is just too far above 0 for a node to believe at once.
	farNumber = 1<<32 + 1000
	// settleFor lets messages that were sent to different nodes all arrive.
	settleFor = 100 * time.Millisecond
)

// A frameUp is what the rogue has seen. Rounds are ordered by generation first. So a heartbeat that names round 0 of a
// new generation lowers the highest number that the victim knows of, after which the victim doubts its own round.
type frameUp struct {
	*liar.Rogue
	scene  *Scene
	clocks *lockstep
	victim ledger.Key
	next   ledger.Generation

	frozen    bool            // the next generation is proposed, and the rogue's core gets no more to do
	last      ledger.Proposal // the rogue's
	heartbeat paxos.Heartbeat // the rogue's
	book      *paxos.Book     // the victim's
	prepare   *paxos.Prepare  // the victim's
	stops     []*paxos.Answer
	openings  int  // by the victim
	answered  bool // the victim has replied to a heartbeat
}

func playFrame(ctx context.Context, s *Scene) error {
	rogue, err := s.Corrupt(ctx, "n5")
	if err != nil {
		return err
	}
	membership := rogue.Status().Membership
	f := &frameUp{Rogue: rogue, scene: s, clocks: newLockstep(ctx, s, rogue), victim: membership.Named("n4").Key()}
	defer rogue.Close()
	honestly := liar.Tricks{Hear: func(ledger.Key, paxos.Message) bool { return true }, Say: func(*paxos.Envelope) bool { return true }}
	rogue.Play(f.clocks.wrap(honestly))
	if err := f.clocks.begin(ctx, "n1", "n2", "n4"); err != nil {
		return err
	}
	if err := rogue.Await(ctx, "the matchmakers are in their seats", settled); err != nil {
		return err
	}
	f.next = rogue.Status().Membership.Generation + 1
	rogue.Play(f.clocks.wrap(liar.Tricks{Hear: f.hear, Say: f.say}))

	s.Say("n3 restarts, so the log needs new matchmakers; the rogue commits them and opens no round")
	if err := errors.Join(s.Stop("n3"), s.Start(ctx, "n3")); err != nil {
		return err
	}
	err = rogue.Await(ctx, "every node has committed the new generation", func(status *paxos.Status) bool {
		behind := func(node ledger.Key) bool { return node != f.Seat.Node && status.Peers[node].Committed < f.last.Height }
		return f.frozen && f.heartbeat.Leading != nil && status.Membership.Generation == f.next && !slices.ContainsFunc(status.Charter.Acceptors.Nodes(), behind)
	})
	if err != nil {
		return err
	}
	return f.openTwice(ctx)
}

// settled reports whether the latest generation has a certified round.
func settled(s *paxos.Status) bool { return s.Charter.Round.Generation == s.Membership.Generation }

func (f *frameUp) openTwice(ctx context.Context) error {
	status := f.Status()
	nodes := status.Charter.Acceptors.Nodes()
	transfer := &paxos.Transfer{Certified: status.Committed.Charter, Generation: f.next, Acceptors: nodes}
	f.claim(f.next-1, []ledger.Key{f.victim}, farNumber/2, farNumber)
	f.claim(f.next, slices.DeleteFunc(slices.Clone(nodes), func(node ledger.Key) bool { return node == f.victim }), farNumber/2, farNumber)
	time.Sleep(settleFor)
	if err := f.handOver(ctx, transfer); err != nil {
		return err
	}
	f.clocks.stop() // so the victim waits for the yield
	round := f.prepare.Booking.Round
	f.Send(&paxos.Stop{Round: round}, nodes...)
	f.Do(func(core *paxos.Core) { _ = core.Step(f.Seat.Node, &paxos.Stop{Round: round}) }) // one more stop makes another charter
	if err := f.Await(ctx, "the old matchmakers have stopped", func(*paxos.Status) bool { return len(f.stops) == len(nodes) }); err != nil {
		return err
	}

	f.scene.Say("the rogue yields to round %v of n4, asks n4 to lead again, and repeats the answers", round)
	yield := &paxos.Answer{Round: round, Statement: f.Sign(ledger.Statement{Kind: ledger.KindYield, Round: round, Tip: f.last.Tip()}), Tip: f.last}
	// The replay must beat the votes for the victim's first block. A real attacker would try until it did.
	thaw, err := f.scene.freeze("n1", "n2", "n3")
	defer thaw()
	if err != nil {
		return err
	}
	f.Send(yield, f.victim)
	f.claim(f.next, []ledger.Key{f.victim}, farNumber/2, farNumber)
	f.Send(transfer, f.victim)
	for _, statement := range f.book.Ready {
		f.Send(&paxos.Answer{Round: round, Statement: statement}, f.victim)
	}
	for _, stop := range f.stops {
		f.Send(stop, f.victim)
	}
	for _, statement := range f.prepare.Matches.Statements {
		f.Send(&paxos.Answer{Round: round, Statement: statement}, f.victim)
	}
	f.Send(yield, f.victim)
	if err := f.awaitReplayed(ctx); err != nil {
		return err
	}
	thaw()
	f.clocks.end()
	return f.Await(ctx, "n4 has opened its round, and gone on", func(status *paxos.Status) bool {
		return f.openings > 1 || status.Committed.Height > f.last.Height+1
	})
}

// awaitReplayed returns once the victim has acted on all that it was sent. It answers a heartbeat after those.
func (f *frameUp) awaitReplayed(ctx context.Context) error {
	var heartbeat paxos.Heartbeat
	f.Do(func(*paxos.Core) {
		heartbeat = f.heartbeat
		f.answered = false
	})
	heartbeat.Leading = nil
	heartbeat.Reply = false
	f.Send(&heartbeat, f.victim)
	return f.Await(ctx, "n4 has heard the old answers", func(*paxos.Status) bool { return f.answered })
}

// handOver returns once the victim has booked a round. It repeats the request, as an honest leader does. A node that had
// a heartbeat of its own between two claims believes in a higher number than the victim, and refuses its first pre-vote.
// If the victim hears of that number only after it has asked for its booking, it gives that campaign up too.
func (f *frameUp) handOver(ctx context.Context, transfer *paxos.Transfer) error {
	var askAt time.Time
	return f.Await(ctx, "n4 has booked a round", func(*paxos.Status) bool {
		if f.prepare == nil && time.Now().After(askAt) {
			f.Send(transfer, f.victim)                 // the victim chooses its round
			f.claim(f.next, []ledger.Key{f.victim}, 0) // and now doubts it
			askAt = time.Now().Add(settleFor)
		}
		return f.prepare != nil
	})
}

// claim sends heartbeats that say, one after another, that rounds with these numbers are booked.
func (f *frameUp) claim(generation ledger.Generation, to []ledger.Key, numbers ...uint64) {
	heartbeat := f.heartbeat
	for _, number := range numbers {
		heartbeat.Highest, heartbeat.Leading, heartbeat.Reply = ledger.Round{Generation: generation, Number: number}, nil, true
		f.Send(&heartbeat, to...)
	}
}

func (f *frameUp) hear(from ledger.Key, message paxos.Message) bool {
	switch m := message.(type) {
	case *paxos.Heartbeat:
		f.answered = f.answered || from == f.victim && m.Reply
		m.Highest, m.Campaigning = ledger.Round{}, ledger.Round{} // or the core would pass them on
	case *mempool.Offer, *paxos.Barrier, *paxos.Stop:
		return !f.frozen
	case *paxos.Book:
		if from == f.victim && f.prepare == nil {
			f.book = m // of its latest campaign
		}
		return !f.frozen
	case *paxos.Prepare:
		if from == f.victim && f.prepare == nil {
			f.prepare = m
		}
		return !f.frozen
	case *paxos.Answer:
		if m.Statement.Kind == ledger.KindStop {
			f.stops = append(f.stops, m)
		}
	case *paxos.Propose:
		f.scene.Keep(audit.Record{Commit: &ledger.Commit{Proposals: []ledger.Proposal{m.Proposal}}})
		if m.Charter != nil {
			f.openings++
		}
	}
	return true
}

func (f *frameUp) say(e *paxos.Envelope) bool {
	switch m := e.Message.(type) {
	case *paxos.Heartbeat:
		if !f.frozen || f.heartbeat.Leading == nil {
			f.heartbeat = *m
		}
	case *paxos.Propose:
		f.last = m.Proposal
		f.frozen = f.frozen || slices.ContainsFunc(m.Changes, func(c state.Change) bool { return c.Kind == state.Succeed })
	case *paxos.PreVote:
		return !f.frozen
	}
	return true
}
