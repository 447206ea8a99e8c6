package gateway

import (
	"context"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"example.com/kestrel/internal/frontend/room"
	"example.com/kestrel/ledger"
)

const (
	// maxStreamPacks bounds a stream's packs whose answers have not been taken.
	maxStreamPacks = 1 << 10
	// packOverheadBytes stands for a pack's header and bookkeeping, here and at the leader.
	packOverheadBytes = 4 << 10
)

// An answer says what became of a pack. Without a commit, the pack is void.
type answer struct {
	Number    uint64
	Commit    *ledger.Commit // its first block lists the pack
	Placement *ledger.Placement
}

// A stream carries one maker's packs in, and an answer to each back out. One
// goroutine may send while another takes answers. Answers that are not taken
// hold up this stream alone.
type stream struct {
	gateway  *Gateway
	share    room.Share
	inFlight *semaphore.Weighted
	ready    chan struct{}
	received atomic.Uint64 // bytes of summaries and bodies

	// These are guarded by the gateway's lock.
	answers    []answer
	unanswered int
}

// open starts a stream, whose packs count against a hospital's share of the room.
func (g *Gateway) open(hospital string) *stream {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.streams++
	return &stream{gateway: g, share: g.room.Share(hospital), inFlight: semaphore.NewWeighted(maxStreamPacks), ready: make(chan struct{}, 1)}
}

// submit takes a pack that has been checked. It waits while the gateway is full.
func (s *stream) submit(ctx context.Context, p *ledger.Pack) error {
	g, id, bytes := s.gateway, p.ID(), len(p.Summary)+len(p.Body)
	// A pack takes the room of its entries unpacked. That is what it fills of a block, and what every node must hash.
	w := &waiting{number: p.Number, last: p.Last, share: s.share, cost: len(p.Summary) + int(p.Bytes) + packOverheadBytes}
	if s.inFlight.Acquire(ctx, 1) != nil || s.share.Take(ctx, w.cost) != nil {
		return context.Cause(ctx)
	}
	s.received.Add(uint64(bytes))

	g.mu.Lock()
	g.addIntake(bytes)
	if earlier := g.waiting[id]; earlier != nil {
		s.share.Free(w.cost)
		w = earlier
	}
	if slices.Contains(w.streams, s) {
		s.inFlight.Release(1)
	} else {
		// A maker that comes back leaves its old streams behind, so a pack has only a few.
		w.streams = append(w.streams[max(0, len(w.streams)-3):], s)
		s.unanswered++
	}
	g.waiting[id] = w
	height := max(g.recent[0][id], g.recent[1][id])
	g.mu.Unlock()

	var a answer
	switch head := g.Head(); {
	case height > 0:
		a = g.listedAt(ctx, height, p)
	case p.Last <= head.Height+ledger.PackWindow && p.Era <= head.Round.Generation.Era():
		g.config.Submit(p)
		return nil
	default: // it is too far ahead of this node, and would keep its room for as long as its signer chose
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	g.settle(id, a)
	return nil
}

// listedAt proves that the block at height lists a pack. If the block cannot be read, the pack is as good as void.
func (g *Gateway) listedAt(ctx context.Context, height ledger.Height, p *ledger.Pack) answer {
	span, err := g.config.Log.Outlines(ctx, height, 1)
	if err != nil {
		return answer{}
	}
	packs := span.Blocks[0].Packs
	i := slices.IndexFunc(packs, func(l ledger.Listing) bool { return l.PackHeader == p.PackHeader })
	if i < 0 {
		return answer{}
	}
	return answer{Commit: new(span.Commit(0)), Placement: ledger.NewPackTree(packs).Place(i)}
}

func (s *stream) deliver(a answer) {
	s.answers, s.unanswered = append(s.answers, a), s.unanswered-1
	poke(s.ready)
}

// take returns the answers that have come, and how many packs still have none. The answers of one block are together.
func (s *stream) take() (answers []answer, unanswered int) {
	s.gateway.mu.Lock()
	defer s.gateway.mu.Unlock()
	answers, s.answers = s.answers, nil
	s.inFlight.Release(int64(len(answers)))
	return answers, s.unanswered
}

// close ends the stream. Its unanswered packs may still be listed.
func (s *stream) close() {
	s.gateway.mu.Lock()
	defer s.gateway.mu.Unlock()
	if s.gateway.streams--; s.gateway.streams == 0 {
		clear(s.gateway.recent[:])
	}
}
