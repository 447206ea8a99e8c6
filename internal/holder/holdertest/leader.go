// Package holdertest stands in for a cluster behind real holders. It orders
// packs by the real replicated state and signs real blocks, and a test decides
// what is lost and who hears of what.
package holdertest

import (
	"context"
	"crypto/rand"
	"slices"
	"sync"
	"testing"

	"example.com/kestrel/internal/await"
	"example.com/kestrel/internal/consensus/chain"
	"example.com/kestrel/internal/consensus/mempool"
	"example.com/kestrel/internal/consensus/paxos"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/history"
	"example.com/kestrel/internal/holder"
	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/internal/pack"
	"example.com/kestrel/internal/packer/route"
	"example.com/kestrel/internal/server/barrier"
	"example.com/kestrel/internal/store/blockstore"
	"example.com/kestrel/ledger"
)

// A Leader is a log and whoever orders it. Hold its lock to use its fields.
type Leader struct {
	sync.Mutex
	*ledgertest.Log
	Discarded ledger.Height    // blocks up to this are gone
	Lost      blockstore.Range // the bodies of these blocks are gone, and their outlines are left
	ReadError error            // fails every read
	Reads     int

	held sync.Map // packs, by id
}

// NewLeader founds a log with three acceptors and two spares.
func NewLeader() *Leader { return &Leader{Log: ledgertest.New(1, 3, 2)} }

// A Sending is one thing that a follower has sent to the leader: a pack or a barrier.
type Sending struct {
	Pack    *ledger.Pack
	barrier state.Barrier
	from    *Follower
}

// Order commits one block, of the barriers and of those packs that are not expired. A follower learns of its expired packs when it next hears.
func (l *Leader) Order(sent ...Sending) {
	l.Lock()
	defer l.Unlock()
	var controls state.Controls
	var packs []*ledger.Pack
	trial, block := l.State.Clone(), &state.Block{Block: new(ledger.Block)}
	block.Height, block.First = l.Head().Height+1, l.End()
	for _, s := range sent {
		if s.Pack == nil {
			controls.Barriers = append(controls.Barriers, s.barrier)
			continue
		}
		summary, err := pack.ParseSummary(s.Pack)
		must(err)
		if trial.List(block, s.Pack, summary) == nil {
			packs = append(packs, s.Pack)
		} else {
			s.from.expired = append(s.from.expired, s.Pack.ID())
		}
	}
	l.List(controls, packs...)
}

// End returns the log's length. The caller holds the lock.
func (l *Leader) End() ledger.Position {
	head := l.Head()
	return head.End()
}

// Read returns the block at from, and the next if there is one, so that some
// blocks are not certified themselves.
func (l *Leader) Read(_ context.Context, from ledger.Height, _ int) (*ledger.Span, error) {
	l.Lock()
	defer l.Unlock()
	l.Reads++
	switch {
	case l.ReadError != nil:
		return nil, l.ReadError
	case from <= l.Discarded:
		return nil, &history.GoneError{First: l.Block(l.Discarded).End(), Blocks: blockstore.Range{Low: 1, High: l.Discarded}}
	}
	return l.Span(from, min(from+1, l.Head().Height)), nil
}

// Outlines is Read with no bodies.
func (l *Leader) Outlines(ctx context.Context, from ledger.Height, maxBytes int) (*ledger.Span, error) {
	return l.ReadSome(ctx, from, maxBytes, func(*ledger.Listing, ledger.Position) bool { return false })
}

// ReadSome is Read with only the bodies that are needed.
func (l *Leader) ReadSome(ctx context.Context, from ledger.Height, maxBytes int, needed func(*ledger.Listing, ledger.Position) bool) (*ledger.Span, error) {
	span, err := l.Read(ctx, from, maxBytes)
	if err != nil {
		return nil, err
	}
	l.Lock()
	lost := l.Lost
	gone := &history.GoneError{Blocks: lost}
	if lost.Has(from) {
		gone.First = l.Block(lost.High).End()
	}
	l.Unlock()
	for i, whole := range span.Blocks {
		b := *whole
		b.Packs, span.Blocks[i] = slices.Clone(b.Packs), &b
		for j, first := 0, b.First; j < len(b.Packs); j++ {
			if !needed(&b.Packs[j], first) {
				b.Packs[j].Body = nil
			} else if i == 0 && lost.Has(from) {
				return nil, gone
			}
			first += ledger.Position(b.Packs[j].Taken())
		}
	}
	return span, nil
}

// Header returns that of the block at a height, even if it is discarded.
func (l *Leader) Header(_ context.Context, height ledger.Height) (*ledger.Header, error) {
	l.Lock()
	defer l.Unlock()
	return &l.Block(height).Header, nil
}

// CommitFrom returns a commit of the block at a height, even if it is discarded.
func (l *Leader) CommitFrom(_ context.Context, height ledger.Height) (*ledger.Commit, error) {
	l.Lock()
	defer l.Unlock()
	return new(l.Span(height, min(height+1, l.Head().Height)).Commit(0)), nil
}

// GapPositions gives what is discarded.
func (l *Leader) GapPositions(context.Context) (gaps history.Gaps, _ error) {
	l.Lock()
	defer l.Unlock()
	if l.Discarded > 0 {
		gaps.DiscardedBefore = l.Block(l.Discarded).End()
	}
	return gaps, nil
}

// FirstLeft finds nothing, since a Leader keeps none of what it has discarded.
func (*Leader) FirstLeft(context.Context, *history.GoneError, ledger.Height, ledger.Position) (ledger.Position, error) {
	return 0, nil
}

// AwaitSynced returns at once, since a Leader has no disk.
func (*Leader) AwaitSynced(context.Context, ledger.Height) error { return nil }

// Locate returns the height of the block that holds position.
func (l *Leader) Locate(_ context.Context, position ledger.Position) (ledger.Height, error) {
	l.Lock()
	defer l.Unlock()
	return l.Blocks[slices.IndexFunc(l.Blocks, func(b *state.Block) bool { return position < b.End() })].Height, nil
}

// A Follower is a holder and its barriers, with what they have sent and what they have heard.
type Follower struct {
	*holder.Holder
	Barriers *barrier.Queue
	Sent     await.Signal // receives a value when there may be something to take

	leader  *Leader
	heard   ledger.Height // under the leader's lock
	expired []ledger.Hash // the same

	mu   sync.Mutex
	sent []Sending
}

// Follow starts a holder, which lasts until the test ends. It has heard nothing yet.
func (l *Leader) Follow(t testing.TB, i int) *Follower {
	f := &Follower{leader: l, Sent: await.NewSignal()}
	f.Barriers = barrier.New(l.Seat(i), func(b *paxos.Barrier) { f.send(Sending{barrier: b.Barrier}) })
	f.Holder = holder.New(holder.Config{Lineage: l.Lineage, Log: l, Submit: f.submit})
	// As a group of one, it is sent each pack whole, and is asked for no copies.
	f.SetStanding(route.Standing{Key: l.Seat(i).Node, Group: 1})
	var running sync.WaitGroup
	running.Go(func() { f.Barriers.Run(t.Context()) })
	t.Cleanup(running.Wait)
	return f
}

// submit sends the leader a pack that is offered, if any follower has been given its body.
func (f *Follower) submit(p *ledger.Pack, task mempool.Task, stored func()) {
	defer stored()
	if p.Body != nil {
		f.leader.held.Store(p.ID(), p)
	}
	if whole, held := f.leader.held.Load(p.ID()); held && task.Offer {
		f.send(Sending{Pack: whole.(*ledger.Pack), from: f})
	}
}

// Barrier is the follower's holder.Barrier.
func (f *Follower) Barrier(ctx context.Context) error {
	var nonce ledger.Nonce
	rand.Read(nonce[:])
	_, err := f.Barriers.Pass(ctx, nonce)
	return err
}

func (f *Follower) send(s Sending) {
	f.mu.Lock()
	f.sent = append(f.sent, s)
	f.mu.Unlock()
	f.Sent.Raise()
}

// Take returns what the follower has sent since the last call.
func (f *Follower) Take() []Sending {
	f.mu.Lock()
	defer f.mu.Unlock()
	sent := f.sent
	f.sent = nil
	return sent
}

// Hear tells the holder of every block that it has not heard of, and then of its expired packs.
func (f *Follower) Hear() {
	l := f.leader
	l.Lock()
	defer l.Unlock()
	if head := l.Head().Height; f.heard < head {
		commit := chain.Commit{Blocks: slices.Clone(l.Blocks[f.heard:]), Certificate: l.Certificate(head)}
		f.Commit(commit, nil)
		f.Barriers.Commit(&commit)
		f.heard = head
	}
	for _, id := range f.expired {
		f.Expire(id)
	}
	f.expired = nil
}

func must(err error) {
	if err != nil {
		panic("holdertest: " + err.Error())
	}
}
