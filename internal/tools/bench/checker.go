package bench

import (
	"fmt"
	"hash/maphash"
	"sync"
	"sync/atomic"

	"example.com/kestrel/client"
	"example.com/kestrel/ledger"
)

// maxFindings bounds the faults that are described. All are counted.
const maxFindings = 10

// A Verdict is what reading the log showed of a run.
type Verdict struct {
	Wrong      uint64   `json:"wrong"`             // appends that the log does not hold as it should
	Unchecked  uint64   `json:"unchecked"`         // acknowledged, but the reader never got as far
	StaleReads uint64   `json:"stale_reads"`       // fresh reads that lacked an earlier acknowledgement
	Refused    uint64   `json:"refused,omitempty"` // conditional appends that lost, and count as acknowledged
	Findings   []string `json:"findings,omitempty"`
}

// A checker holds acknowledgements against what a reader sees. Either may come
// first. An append is forgotten once both have, so memory follows the reader's
// lag and not the length of the run.
type checker struct {
	seed   maphash.Seed
	tracks map[writerName]*track // fixed once the load begins

	filtered bool // the reader is given only its own hospital's entries, or patients

	next  mark          // the reader has seen everything from its start up to here
	acked mark          // after the highest acknowledged position
	read  atomic.Uint64 // how many of the run's appends the reader has seen

	losers atomic.Uint64
	keys   map[uint64]ledger.Position // the end of each key's last entry, by its hash, once the reader has met a condition

	mu      sync.Mutex
	verdict Verdict
}

// A mark is a position that only rises.
type mark struct{ atomic.Uint64 }

func (m *mark) get() ledger.Position { return ledger.Position(m.Load()) }

func (m *mark) raise(to ledger.Position) {
	for old := m.Load(); old < uint64(to) && !m.CompareAndSwap(old, uint64(to)); {
		old = m.Load()
	}
}

type writerName struct{ origin, id string }

// A track follows one writer. Each has its own lock: a single lock capped the load at 220,000 a second.
type track struct {
	writerName
	aside bool // a pharmacy's, whose appends are not among those of the rate

	mu         sync.Mutex
	sent, seen uint64 // the highest sequence number that was sent, and that the reader has seen
	pending    map[uint64]trace
}

// A trace is what is known of one append.
type trace struct {
	digest          uint64
	ackedAt, seenAt ledger.Position
	acked, seen     bool
	faulted         bool
}

// newChecker returns a checker whose reader starts at the end of the log, before any of its appends.
func newChecker(start ledger.Position) *checker {
	c := &checker{seed: maphash.MakeSeed(), tracks: map[writerName]*track{}}
	c.next.raise(start)
	return c
}

func (c *checker) track(name writerName) *track {
	c.tracks[name] = &track{writerName: name, pending: map[uint64]trace{}}
	return c.tracks[name]
}

func (c *checker) digest(key string, payload []byte) uint64 {
	return 31*maphash.String(c.seed, key) + maphash.Bytes(c.seed, payload)
}

// sending notes the writer's next append, and returns its sequence number.
func (c *checker) sending(t *track, key string, payload []byte) uint64 {
	digest := c.digest(key, payload)
	t.mu.Lock()
	defer t.mu.Unlock()
	t.sent++
	t.pending[t.sent] = trace{digest: digest}
	return t.sent
}

// unsent takes back the last call of sending: the client did not take the append.
func (c *checker) unsent(t *track) {
	t.mu.Lock()
	defer t.mu.Unlock()
	delete(t.pending, t.sent)
	t.sent--
}

func (c *checker) ack(t *track, sequence uint64, at ledger.Position) {
	c.acked.raise(at + 1)
	t.mu.Lock()
	defer t.mu.Unlock()
	a := t.pending[sequence]
	a.acked = true
	a.ackedAt = at
	c.update(t, sequence, a)
}

// see takes the reader's next entry, which may be anyone's.
func (c *checker) see(e *client.Entry) {
	if next := c.next.get(); e.Position < next || e.Position > next && !c.filtered {
		c.find(&c.verdict.Wrong, "the reader was given position %d in place of %d", e.Position, next)
	}
	c.next.raise(e.Position + 1)
	c.seeKey(e)
	t := c.tracks[writerName{e.Origin, e.Writer}]
	if t == nil {
		return
	}
	if !t.aside {
		c.read.Add(1)
	}
	digest := c.digest(e.Key, e.Payload)
	t.mu.Lock()
	defer t.mu.Unlock()
	a, pending := t.pending[e.Sequence]
	switch {
	case e.Sequence > t.sent:
		c.fault(t, e.Sequence, new(trace), "invented: position %d holds it, and it was never sent", e.Position)
		return
	case !pending || a.seen:
		c.fault(t, e.Sequence, new(trace), "repeated at position %d", e.Position)
		return
	case a.digest != digest:
		c.fault(t, e.Sequence, &a, "altered: position %d holds other bytes", e.Position)
	case e.Sequence < t.seen:
		c.fault(t, e.Sequence, &a, "out of order: position %d holds it, after entry %d", e.Position, t.seen)
	}
	a.seen = true
	a.seenAt = e.Position
	t.seen = max(t.seen, e.Sequence)
	c.update(t, e.Sequence, a)
}

// update saves what is known of an append, or judges and forgets it once both sides are in.
func (c *checker) update(t *track, sequence uint64, a trace) {
	if !a.acked || !a.seen {
		t.pending[sequence] = a
		return
	}
	if a.ackedAt != a.seenAt {
		c.fault(t, sequence, &a, "moved: acknowledged at position %d and read at %d", a.ackedAt, a.seenAt)
	}
	delete(t.pending, sequence)
}

// fresh judges a fresh read that ended at end, and began when acknowledgements had reached acked.
func (c *checker) fresh(acked, end ledger.Position) {
	if end < acked {
		c.find(&c.verdict.StaleReads, "a fresh read ended at position %d, although %d had been acknowledged", end, acked-1)
	}
}

// finish judges what is left when all else has stopped. With whole set, the reader
// has reached the end of a fresh read that began after the last acknowledgement.
func (c *checker) finish(whole bool) Verdict {
	for _, t := range c.tracks {
		for sequence, a := range t.pending {
			switch {
			case a.seen: // its acknowledgement never came, which the figures show
			case a.acked && (whole || a.ackedAt < c.next.get()):
				c.fault(t, sequence, &a, "missing: acknowledged at position %d, and not read", a.ackedAt)
			case sequence < t.seen:
				c.fault(t, sequence, &a, "skipped: the log goes on to entry %d without it", t.seen)
			case a.acked:
				c.verdict.Unchecked++
			}
		}
	}
	c.verdict.Refused = c.losers.Load()
	return c.verdict
}

// fault counts an append as wrong, once however much is wrong with it.
func (c *checker) fault(t *track, sequence uint64, a *trace, format string, args ...any) {
	if !a.faulted {
		a.faulted = true
		c.find(&c.verdict.Wrong, "entry %d of %s/%s was "+format, append([]any{sequence, t.origin, t.id}, args...)...)
	}
}

// find counts a fault, and describes it if it is one of the first few.
func (c *checker) find(count *uint64, format string, args ...any) {
	c.mu.Lock()
	defer c.mu.Unlock()
	*count++
	if len(c.verdict.Findings) < maxFindings {
		c.verdict.Findings = append(c.verdict.Findings, fmt.Sprintf(format, args...))
	}
}
