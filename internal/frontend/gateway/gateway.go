// Package gateway is the part of an acceptor that is a home to makers' packs. It checks each pack,
// hands it to the node, and reports what became of it: a committed block lists the pack, or none ever will.
//
// A gateway decides nothing and keeps no session table. What each entry's outcome is, the listing
// itself says. For an entry that was skipped as resent, trace.go finds the block that used its sequence number.
// On every node, the gateway also has the latest head, for readers (head.go).
package gateway

import (
	"context"
	"errors"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/consensus/chain"
	"example.com/kestrel/internal/frontend/room"
	"example.com/kestrel/ledger"
)

const (
	// maxHeldBytes bounds the packs that are neither listed nor void. One hospital may have half.
	maxHeldBytes = 24 << 20
	// The heights of between one and two times maxRecent packs are remembered: five seconds of sixty busy hospitals, or more.
	maxRecent = 1 << 16
)

// ErrStopped reports that the node is shutting down. It says nothing of whether an unanswered entry is in the log.
var ErrStopped = errors.New("the node is stopping")

// Config is what a gateway needs of its node.
type Config struct {
	Lineage *ledger.Lineage
	Log     Log
	// Submit stores a checked pack and offers it, until the node reports it in a Commit or calls Void. It never blocks.
	Submit func(*ledger.Pack)
}

// A Log reads committed blocks. It must have each block by the time that the
// gateway is told of it. It reports a discarded one with *history.GoneError.
type Log interface {
	Outlines(ctx context.Context, from ledger.Height, maxBytes int) (*ledger.Span, error) // blocks that may lack their bodies
	// ReadSome is Outlines, with the bodies of the listings that are needed.
	ReadSome(ctx context.Context, from ledger.Height, maxBytes int, needed func(l *ledger.Listing, first ledger.Position) bool) (*ledger.Span, error)
}

// A Gateway serves one node's makers and readers. It is safe for concurrent use.
type Gateway struct {
	config Config
	room   *room.Room
	head   atomic.Pointer[Head]

	mu      sync.Mutex
	waiting map[ledger.Hash]*waiting // by pack id
	streams int
	// recent has the heights that listed the latest packs, newer generation first. So a maker that has left
	// another home learns that its pack is listed, and need not sign the entries again. It is kept while there are streams.
	recent [2]map[ledger.Hash]ledger.Height

	intake   float64 // bytes a second, as of intakeAt
	intakeAt time.Time
}

// A waiting is a submitted pack. It takes room until it is listed or void, even if its streams have closed.
type waiting struct {
	number  uint64
	last    ledger.Height
	streams []*stream
	share   room.Share
	cost    int
}

// New returns a gateway that takes the log to be empty until Commit says otherwise.
func New(config Config) *Gateway {
	g := &Gateway{config: config, room: room.New(maxHeldBytes), waiting: map[ledger.Hash]*waiting{}}
	g.head.Store(&Head{Header: config.Lineage.Start().Header, moved: make(chan struct{})})
	return g
}

// Commit tells the gateway of newly committed blocks. It does not block.
func (g *Gateway) Commit(c chain.Commit) {
	if len(c.Blocks) == 0 {
		return
	}
	commit := c.Span().Commit(0)
	g.mu.Lock()
	defer g.mu.Unlock()
	// The head moves before any maker hears, so that each client can read what it was told of.
	g.moveHead(ledger.Commit{Proposals: commit.Proposals[len(c.Blocks)-1:], Certificate: c.Certificate})
	if g.streams+len(g.waiting) == 0 {
		return
	}
	for i, b := range c.Blocks {
		var tree *ledger.PackTree
		proof := &ledger.Commit{Proposals: commit.Proposals[i:], Certificate: c.Certificate}
		for j := range b.Packs {
			id := b.Packs[j].ID()
			g.remember(id, b.Height)
			if g.waiting[id] == nil {
				continue
			}
			if tree == nil {
				tree = ledger.NewPackTree(b.Packs)
			}
			g.settle(id, answer{Commit: proof, Placement: tree.Place(j)})
		}
	}
	for id, w := range g.waiting { // the node may have had no room for them
		if w.last < c.Certificate.Tip.Height {
			g.settle(id, answer{})
		}
	}
}

// Void tells the gateway that no block will list a submitted pack from now on. It does not block.
func (g *Gateway) Void(id ledger.Hash) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.settle(id, answer{})
}

func (g *Gateway) settle(id ledger.Hash, a answer) {
	w := g.waiting[id]
	if w == nil {
		return
	}
	delete(g.waiting, id)
	w.share.Free(w.cost)
	a.Number = w.number
	for _, s := range w.streams {
		s.deliver(a)
	}
}

func (g *Gateway) remember(id ledger.Hash, height ledger.Height) {
	if g.recent[0] == nil || len(g.recent[0]) >= maxRecent {
		g.recent = [2]map[ledger.Hash]ledger.Height{{}, g.recent[0]}
	}
	g.recent[0][id] = height
}

// Intake returns how many bytes of packs the gateway has lately taken in a second.
func (g *Gateway) Intake() uint64 {
	g.mu.Lock()
	defer g.mu.Unlock()
	return uint64(g.addIntake(0))
}

func (g *Gateway) addIntake(bytes int) float64 {
	now := time.Now()
	g.intake = g.intake*math.Exp(-float64(now.Sub(g.intakeAt))/float64(api.IntakeWindow)) + float64(bytes)/api.IntakeWindow.Seconds()
	g.intakeAt = now
	return g.intake
}
