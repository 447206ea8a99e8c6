package gateway

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/ledger"
)

const (
	// maxStreamEntries bounds a stream's entries whose answers have not been taken.
	maxStreamEntries = 1 << 16
	// Room is taken in steps of about stepBytes, so that streams take turns.
	stepBytes = 256 << 10
)

// An Answer is the outcome of one entry: a position and its proof, or an error.
type Answer struct {
	Index    uint64 // counts the stream's entries from 0
	Position ledger.Position
	Proof    *Proof
	Err      error
}

// A Stream carries one client's entries in, and an answer to each back out. One
// goroutine may send while another takes answers. Answers that are not taken
// hold up this stream alone.
type Stream struct {
	gateway  *Gateway
	origin   string
	share    share
	inFlight *semaphore.Weighted
	sent     atomic.Uint64
	closed   atomic.Bool
	ready    chan struct{}

	mu      sync.Mutex
	answers []Answer
	taken   uint64

	// These belong to Run, which hands answers over in bulk.
	staged []Answer
	freed  int
}

// Open starts a stream for a client that is known to speak for origin.
func (g *Gateway) Open(origin string) *Stream {
	return &Stream{
		gateway: g, origin: origin, share: g.room.share(origin),
		inFlight: semaphore.NewWeighted(maxStreamEntries), ready: make(chan struct{}, 1),
	}
}

// Append sends one entry, whose origin the caller vouches for, and waits for its answer.
func (g *Gateway) Append(ctx context.Context, entry *ledger.Entry) (*ledger.Receipt, error) {
	if err := entry.Check(); err != nil {
		return nil, err
	}
	s := g.Open(entry.Origin)
	defer s.Close()
	roomCtx, cancel := context.WithTimeoutCause(ctx, maxRoomWait, ErrFull)
	defer cancel()
	if err := s.Send(roomCtx, [][]byte{ledger.Marshal(entry)}); err != nil {
		return nil, err
	}
	select {
	case <-s.Ready():
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	case <-g.stopped:
		return nil, ErrStopped
	}
	answer := s.Take()[0]
	if answer.Err != nil {
		return nil, answer.Err
	}
	return answer.Proof.receipt(answer.Position, entry), nil
}

// Send takes encoded entries, which must not be changed afterwards. It waits
// while the gateway is full. After an error the stream can only be closed.
func (s *Stream) Send(ctx context.Context, entries [][]byte) error {
	for len(entries) > 0 {
		n := 0
		for bytes := 0; n < len(entries) && bytes < stepBytes; n++ {
			bytes += cost(entries[n])
		}
		if s.inFlight.Acquire(ctx, int64(n)) != nil || s.admit(ctx, entries[:n]) != nil {
			return context.Cause(ctx)
		}
		entries = entries[n:]
	}
	return nil
}

func (s *Stream) admit(ctx context.Context, entries [][]byte) error {
	var (
		arrivals = make([]arrival, 0, len(entries))
		refusals []Answer
		bytes    int
		e        ledger.Entry
	)
	first := s.sent.Add(uint64(len(entries))) - uint64(len(entries))
	for i, encoded := range entries {
		index := first + uint64(i)
		if err := s.decode(encoded, &e); err != nil {
			refusals = append(refusals, Answer{Index: index, Err: err})
			continue
		}
		p := pending{sequence: e.Sequence, entry: encoded, stream: s, index: index}
		arrivals = append(arrivals, arrival{state.Writer{Origin: s.origin, ID: e.Writer}, p})
		bytes += cost(encoded)
	}
	if len(refusals) > 0 {
		s.deliver(refusals)
	}
	if err := s.share.take(ctx, bytes); err != nil {
		return err
	}
	s.gateway.post(func(in *inbox) {
		in.arrivals = append(in.arrivals, arrivals)
		in.closed = in.closed || s.closed.Load()
	})
	return nil
}

func (s *Stream) decode(encoded []byte, e *ledger.Entry) error {
	if err := e.Decode(encoded); err != nil {
		return fmt.Errorf("%w: %w", ledger.ErrEntry, err)
	}
	if e.Origin != s.origin {
		return fmt.Errorf("%w: its origin must be %q, the hospital in the client's certificate", ledger.ErrEntry, s.origin)
	}
	return e.Check()
}

// Ready receives a value when there may be answers to take.
func (s *Stream) Ready() <-chan struct{} { return s.ready }

// Take returns the answers that have come. Those of one block are together.
func (s *Stream) Take() []Answer {
	s.mu.Lock()
	defer s.mu.Unlock()
	answers := s.answers
	s.answers = nil
	s.taken += uint64(len(answers))
	s.inFlight.Release(int64(len(answers)))
	return answers
}

// Settled reports whether every entry sent has had its answer taken.
func (s *Stream) Settled() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.taken == s.sent.Load()
}

// Close gives up on the unanswered entries, which may or may not reach the log.
func (s *Stream) Close() {
	s.closed.Store(true)
	if !s.Settled() {
		s.gateway.post(func(in *inbox) { in.closed = true })
	}
}

func (s *Stream) deliver(answers []Answer) {
	s.mu.Lock()
	if s.answers == nil {
		s.answers = answers
	} else {
		s.answers = append(s.answers, answers...)
	}
	s.mu.Unlock()
	poke(s.ready)
}

func (g *Gateway) answer(p *pending, a Answer) {
	g.releaseWindow(p)
	s := p.stream
	if len(s.staged) == 0 {
		g.answered = append(g.answered, s)
	}
	a.Index = p.index
	g.meter.note(p.arrived, g.now, a.Err)
	s.staged, s.freed = append(s.staged, a), s.freed+cost(p.entry)
}

func (g *Gateway) handOver() {
	g.meter.flush(g.now)
	for _, s := range g.answered {
		s.share.free(s.freed)
		s.deliver(s.staged)
		s.staged, s.freed = nil, 0
	}
	clear(g.answered)
	g.answered = g.answered[:0]
}
