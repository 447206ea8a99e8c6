package packer

import (
	"errors"
	"maps"
	"math"
	"slices"

	"example.com/kestrel/ledger"
)

// An entry must never be applied behind another than the one that its writer sent before it.
//
// If the entry comes with a link, the log sees to that. If it comes with none, the packer does, as far as the entry's
// stream goes: the entry is signed in one run with the entry before it, which the log takes or skips whole, or else waits for that entry's answer.

const (
	// falseLink goes with an entry whose predecessor failed. The log then cannot take the entry, and still says whether it has it already.
	falseLink ledger.WriterLink = math.MaxUint64

	// maxIdleChains bounds the writers that a stream remembers beyond one for each unanswered entry, whose quota pays for it.
	maxIdleChains = 1 << 12
)

var errTooManyFailures = errors.New("too many writers have had entries refused on this stream: open another")

// A chain is what one stream has sent of one writer. It is guarded by the packer's lock.
type chain struct {
	open   []uint64 // the sequence numbers of the unanswered entries, in order
	last   uint64   // the highest number sent since the caller last started again
	failed uint64   // the lowest of those that ended in an error, or 0
	early  bool     // that error was only a gap, so another stream's copy may land after all

	// The log is known to have reached this link, with the entry of this number.
	proven        ledger.WriterLink
	provenThrough uint64
}

// join adds an entry to its writer's chain on the stream.
func (s *Stream) join(writer string, e *entry) {
	c := s.chains[writer]
	if c == nil {
		c = new(chain)
		s.chains[writer] = c
	}
	goesBack := e.sequence <= c.failed
	leaps := e.sequence > c.last+1 && len(c.open) == 0
	if goesBack || leaps {
		c.failed = 0
		c.last = 0
	}
	c.last = max(c.last, e.sequence)
	at, _ := slices.BinarySearch(c.open, e.sequence+1)
	c.open = slices.Insert(c.open, at, e.sequence)
	e.chain = c
	s.open++
}

// trimChains forgets the chains that no later entry depends on, once there are too many.
func (s *Stream) trimChains() error {
	if len(s.chains) < s.open+maxIdleChains {
		return nil
	}
	maps.DeleteFunc(s.chains, func(_ string, c *chain) bool { return len(c.open) == 0 && c.failed == 0 })
	if len(s.chains) > s.open+maxIdleChains/2 {
		return errTooManyFailures
	}
	return nil
}

// settle records an entry's answer.
func (s *Stream) settle(e *entry, err error) {
	c := e.chain
	s.open--
	at, _ := slices.BinarySearch(c.open, e.sequence)
	if at == 0 && len(c.open) > 1 {
		c.open = c.open[1:]
	} else {
		c.open = slices.Delete(c.open, at, at+1)
	}
	if err != nil && (c.failed == 0 || e.sequence < c.failed) {
		c.failed = e.sequence
		_, c.early = errors.AsType[*GapError](err)
	}
}

// awaitsEarlier reports whether the entry may not begin a run yet.
func (e *entry) awaitsEarlier() bool { return e.link == 0 && e.chain.open[0] < e.sequence }

// interrupts reports whether the entry is another stream's copy, in the way of a run that has no link. After a resend,
// two streams' copies alternate in the queue. If each ended the other's run, the writer would get one entry in for each round trip.
func (e *entry) interrupts(previous *entry) bool {
	return previous.link == 0 && e.chain != previous.chain && e.sequence <= previous.sequence+1
}

// fill moves those of the writer's entries that may be signed now into a pack, until the pack costs limit.
func (w *writer) fill(f *flight, limit int) {
	var previous *entry
	var passed []*entry
	for !w.returned && len(w.waiting) > 0 && f.cost < limit {
		e := w.waiting[0]
		continues := previous != nil && previous.chain == e.chain && previous.sequence+1 == e.sequence
		if previous != nil && e.interrupts(previous) {
			passed = append(passed, w.pop())
			continue
		}
		if !continues && (len(passed) > 0 || e.awaitsEarlier()) {
			break
		}
		previous = w.pop()
		e.behindGap = 0
		switch c := e.chain; {
		case continues:
			e.signedLink = e.link
		case e.link == 0 && c.failed != 0 && c.failed < e.sequence:
			e.signedLink = falseLink
			if c.early {
				e.behindGap = c.failed
			}
		case e.link == c.proven && e.sequence == c.provenThrough+1 && len(w.waiting) == 0:
			e.signedLink = 0 // the sequence number implies the link, which every node would have to read
		default:
			e.signedLink = e.link
		}
		w.out++
		e.signings++
		e.gap = 0
		f.entries = append(f.entries, e)
		f.cost += cost(e.encoded)
	}
	w.waiting = slices.Insert(w.waiting, 0, passed...)
}

// used records that the entry's own pack has used up its sequence number.
func (e *entry) used(leaf ledger.Hash) {
	if e.link != 0 || e.sequence == 1 {
		e.chain.proven = e.link.Add(leaf)
		e.chain.provenThrough = e.sequence
	}
}
