// Package gatewaytest stands in for a cluster behind real gateways. It orders
// batches by the real session table and signs real blocks, and a test decides
// what is lost and who hears of what.
package gatewaytest

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"testing"

	"example.com/kestrel/internal/consensus/paxos"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/frontend/barrier"
	"example.com/kestrel/internal/frontend/gateway"
	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/internal/storage/history"
	"example.com/kestrel/ledger"
)

// A Leader is a log and whoever orders it. Hold its lock to use its fields.
type Leader struct {
	sync.Mutex
	*ledgertest.Log
	Discarded ledger.Height // blocks up to this are gone
	ReadError error         // fails every read
	Reads     int

	barriers sync.Map // those that travel beside the empty batches that stand for them
}

// NewLeader founds a log with three acceptors and two spares.
func NewLeader() *Leader { return &Leader{Log: ledgertest.New(1, 3, 2)} }

// Order commits one block of whatever in the batches is next for its writer.
func (l *Leader) Order(batches ...*state.Batch) {
	l.Lock()
	defer l.Unlock()
	var controls state.Controls
	var entries []ledger.Entry
	sessions, in := l.State.Sessions.Clone(), &ledger.Header{Height: l.Head().Height + 1, First: l.End()}
	for _, sent := range batches {
		var batch state.Batch
		must(ledger.Unmarshal(ledger.Marshal(sent), &batch)) // which checks it as a leader would
		if b, ok := l.barriers.Load(sent); ok {
			controls.Barriers = append(controls.Barriers, b.(state.Barrier))
		}
		for _, a := range batch.Appends {
			for i, encoded := range a.Entries {
				session, _ := sessions.Lookup(a.Writer) // Admit repeats any error
				run := state.Run{Writer: a.Writer, First: a.First + uint64(i), Count: 1, Previous: session.Last}
				if sessions.Admit(run, in) == nil {
					entries = append(entries, ledger.Entry{})
					must(ledger.Unmarshal(encoded, &entries[len(entries)-1]))
				}
			}
		}
	}
	l.Add(controls, entries...)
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
		return nil, &history.GoneError{First: l.Block(l.Discarded).End()}
	}
	return l.Span(from, min(from+1, l.Head().Height)), nil
}

// Locate returns the height of the block that holds position.
func (l *Leader) Locate(_ context.Context, position ledger.Position) (ledger.Height, error) {
	l.Lock()
	defer l.Unlock()
	return l.Blocks[slices.IndexFunc(l.Blocks, func(b *state.Block) bool { return position < b.End() })].Height, nil
}

// A Follower is a running gateway, with what it has sent and what it has heard.
type Follower struct {
	*gateway.Gateway
	Barriers *barrier.Queue
	Sent     chan struct{} // receives a value when there may be batches

	leader  *Leader
	heard   ledger.Height // under the leader's lock
	mu      sync.Mutex
	batches []*state.Batch
}

// Follow runs the gateway of node i until the test ends. It has heard nothing yet.
func (l *Leader) Follow(t testing.TB, i int) *Follower {
	f := &Follower{leader: l, Sent: make(chan struct{}, 1)}
	f.Barriers = barrier.New(l.Seat(i), func(b *paxos.Barrier) {
		batch := new(state.Batch)
		l.barriers.Store(batch, b.Barrier)
		f.submit(batch)
	})
	f.Gateway = gateway.New(gateway.Config{
		Seat: l.Seat(i), Lineage: l.Lineage, Log: l, Barriers: f.Barriers, Submit: f.submit, Wake: func() {}, Logger: slog.New(slog.DiscardHandler),
	})
	var running sync.WaitGroup
	running.Go(func() { f.Run(t.Context()) })
	running.Go(func() { f.Barriers.Run(t.Context()) })
	t.Cleanup(running.Wait)
	return f
}

func (f *Follower) submit(batch *state.Batch) {
	f.mu.Lock()
	f.batches = append(f.batches, batch)
	f.mu.Unlock()
	select {
	case f.Sent <- struct{}{}:
	default:
	}
}

// Batches takes what the gateway has sent since the last call.
func (f *Follower) Batches() []*state.Batch {
	f.mu.Lock()
	defer f.mu.Unlock()
	batches := f.batches
	f.batches = nil
	return batches
}

// Hear tells the gateway of every block that it has not heard of.
func (f *Follower) Hear() {
	l := f.leader
	l.Lock()
	defer l.Unlock()
	if head := l.Head().Height; f.heard < head {
		commit := paxos.Commit{Blocks: slices.Clone(l.Blocks[f.heard:]), Certificate: l.Certificate(head)}
		f.Commit(commit)
		f.Barriers.Commit(&commit)
		f.heard = head
	}
}

// InstallSnapshot takes the gateway to a new checkpoint, past the blocks that it has not heard of.
func (f *Follower) InstallSnapshot() {
	l := f.leader
	l.Lock()
	defer l.Unlock()
	sessions := l.State.Sessions.Clone()
	f.heard = l.Checkpoint().Height
	f.Commit(paxos.Commit{Sessions: sessions, Blocks: []*state.Block{l.Block(f.heard)}, Certificate: l.Certificate(f.heard)})
}

func must(err error) {
	if err != nil {
		panic("gatewaytest: " + err.Error())
	}
}
