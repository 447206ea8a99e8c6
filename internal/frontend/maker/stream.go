package maker

import (
	"context"
	"fmt"
	"math"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"example.com/kestrel/internal/frontend/room"
	"example.com/kestrel/ledger"
)

const (
	// maxHeldBytes bounds the unanswered entries. One system may have half, which
	// carries the whole peak while an answer takes a fifth of a second.
	maxHeldBytes = 64 << 20
	// entryOverheadBytes stands for an entry's bookkeeping.
	entryOverheadBytes = 256
	// maxStreamEntries bounds a stream's entries whose answers have not been taken.
	maxStreamEntries = 1 << 16
	// Room is taken in steps of about stepBytes, so that streams take turns.
	stepBytes = 256 << 10
	// maxRoomWait is how long [Maker.Append] waits for room. A stream waits for as long
	// as it takes: it holds back its own sender, and refusals would only bring resends.
	maxRoomWait = time.Second
)

// cost is the room that an encoded entry takes.
func cost(encoded []byte) int { return len(encoded) + entryOverheadBytes }

// An entry is one that has not been answered.
type entry struct {
	encoded  []byte
	sequence uint64
	writer   *writer
	stream   *Stream
	index    uint64 // on its stream
	arrived  time.Time

	signings int
	gap      uint64        // the sequence number that was missing when a block last skipped the entry for a gap
	overdue  bool          // and the entry had by then waited for gapHold
	height   ledger.Height // where its trace starts
	deniedBy *home         // could not trace it
}

// A Stream carries one caller's entries in, and an answer to each back out. One
// goroutine may send while another takes answers. Answers that are not taken
// hold up this stream alone.
type Stream struct {
	maker    *Maker
	system   string
	share    room.Share
	inFlight *semaphore.Weighted
	ready    chan struct{}

	mu          sync.Mutex
	answers     []Answer
	sent, taken uint64

	// These are guarded by the maker's lock.
	closed bool
	staged []Answer
	freed  int
}

// Open starts a stream for a caller that is known to be the named system of the maker's hospital.
func (m *Maker) Open(system string) *Stream {
	m.mu.Lock()
	m.streams++
	m.mu.Unlock()
	poke(m.wanted)
	return &Stream{
		maker: m, system: system, share: m.room.Share(system),
		inFlight: semaphore.NewWeighted(maxStreamEntries), ready: make(chan struct{}, 1),
	}
}

// Append sends a few megabytes of encoded entries at most, and returns an answer to each, in order.
// Entries that have no answer when ctx ends get its cause. After an error, none was sent.
func (m *Maker) Append(ctx context.Context, system string, entries ...[]byte) ([]Answer, error) {
	s := m.Open(system)
	defer s.Close()
	roomCtx, cancel := context.WithTimeoutCause(ctx, maxRoomWait, ErrFull)
	defer cancel()
	if err := s.admit(roomCtx, entries); err != nil {
		return nil, err
	}
	answers := make([]Answer, len(entries))
	var err error
	for err == nil && !s.Settled() {
		select {
		case <-s.Ready():
		case <-ctx.Done():
			err = context.Cause(ctx)
		case <-m.stopped:
			err = ErrStopped
		}
		for _, a := range s.Take() {
			answers[a.Index] = a
		}
	}
	for i := range answers {
		if a := &answers[i]; a.Listed == nil && a.Err == nil {
			a.Index, a.Err = uint64(i), err
		}
	}
	return answers, nil
}

// Send takes encoded entries, which must not be changed afterwards. It waits
// while the maker is full. After an error the stream can only be closed.
func (s *Stream) Send(ctx context.Context, entries [][]byte) error {
	for len(entries) > 0 {
		n := 0
		for bytes := 0; n < len(entries) && bytes < stepBytes; n++ {
			bytes += cost(entries[n])
		}
		if err := s.admit(ctx, entries[:n]); err != nil {
			return err
		}
		entries = entries[n:]
	}
	return nil
}

func (s *Stream) admit(ctx context.Context, encoded [][]byte) error {
	bytes := 0
	for _, e := range encoded {
		bytes += cost(e)
	}
	if s.inFlight.Acquire(ctx, int64(len(encoded))) != nil || s.share.Take(ctx, bytes) != nil {
		return context.Cause(ctx)
	}
	s.mu.Lock()
	first := s.sent
	s.sent += uint64(len(encoded))
	s.mu.Unlock()

	m := s.maker
	m.lock()
	defer m.unlock()
	if m.stirred = true; !m.ticking {
		poke(m.wanted)
	}
	var decoded ledger.Entry
	entries := make([]entry, len(encoded))
	for i := range entries {
		e := &entries[i]
		*e = entry{encoded: encoded[i], stream: s, index: first + uint64(i), arrived: m.now}
		if err := s.decode(e.encoded, &decoded); err != nil {
			m.answer(e, Answer{Err: err})
			continue
		}
		e.sequence = decoded.Sequence
		m.enqueue(writerID{s.system, decoded.Writer}, e)
	}
	return nil
}

func (s *Stream) decode(encoded []byte, e *ledger.Entry) error {
	switch err, hospital := e.Decode(encoded), s.maker.config.Signer.Hospital; {
	case err != nil:
		return fmt.Errorf("%w: %w", ledger.ErrEntry, err)
	case e.Origin != hospital || e.System != s.system:
		return fmt.Errorf("%w: its origin and system must be %q and %q, as in the client's certificate", ledger.ErrEntry, hospital, s.system)
	case e.Sequence > math.MaxInt64:
		return fmt.Errorf("%w: the sequence number must be below 2^63", ledger.ErrEntry)
	}
	return e.Check()
}

// Ready receives a value when there may be answers to take.
func (s *Stream) Ready() <-chan struct{} { return s.ready }

// Take returns the answers that have come. Those of one pack are together.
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
	return s.taken == s.sent
}

// Close gives up on the unanswered entries, which may or may not reach the log.
func (s *Stream) Close() {
	settled, m := s.Settled(), s.maker
	m.lock()
	defer m.unlock()
	if s.closed {
		return
	}
	s.closed = true
	m.streams--
	if !settled {
		m.dropAbandoned()
	}
}

// answer ends an entry. Its stream gets the answer when the lock is released.
func (m *Maker) answer(e *entry, a Answer) {
	s := e.stream
	if len(s.staged) == 0 {
		m.answered = append(m.answered, s)
	}
	a.Index = e.index
	m.meter.note(e.arrived, m.now, a.Err)
	s.staged, s.freed = append(s.staged, a), s.freed+cost(e.encoded)
	e.encoded = nil // the entries that arrived with it would keep the payload alive
}

func (m *Maker) handOver() {
	m.meter.flush(m.now)
	for _, s := range m.answered {
		s.share.Free(s.freed)
		s.mu.Lock()
		if s.answers == nil {
			s.answers = s.staged
		} else {
			s.answers = append(s.answers, s.staged...)
		}
		s.mu.Unlock()
		poke(s.ready)
		s.staged, s.freed = nil, 0
	}
	clear(m.answered)
	m.answered = m.answered[:0]
}
