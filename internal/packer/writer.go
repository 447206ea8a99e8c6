package packer

import (
	"cmp"
	"slices"
	"sort"
	"time"
)

// gapHold is how long an entry waits for the ones before it, which may be on
// their way over another connection or through another packer.
const gapHold = 250 * time.Millisecond

type writerID struct{ system, id string }

// A writer is the entries of one writer that are not yet known to have had their turn. It exists only while there are some.
//
// When an entry comes back unused, the writer's later entries that are on their way will be skipped too. So the
// writer then sends nothing until all are back, and starts again from the lowest, as in go-back-N.
type writer struct {
	id      writerID
	waiting []*entry // by sequence number; a number may be there twice, even with different bytes, and the log decides
	out     int      // entries in packs on their way
	next    uint64   // the log takes this sequence number next, or a higher one

	returned bool // an entry has come back unused since out was last 0
	due      bool // it is in Packer.due
	held     bool // it is in Packer.held
}

func (m *Packer) enqueue(id writerID, e *entry) {
	w := m.writers[id]
	if w == nil {
		w = &writer{id: id}
		m.writers[id] = w
	}
	e.writer = w
	w.insert(e)
	m.review(w)
}

// insert works from the back, where entries nearly always go.
func (w *writer) insert(e *entry) {
	w.waiting = append(w.waiting, e)
	if n := len(w.waiting); n > 1 && w.waiting[n-2].sequence > e.sequence {
		at := sort.Search(n-1, func(i int) bool { return w.waiting[i].sequence > e.sequence })
		w.waiting = slices.Insert(w.waiting[:n-1], at, e)
	}
}

// giveBack queues an entry to be signed again. The caller reviews its writer.
func (w *writer) giveBack(e *entry) {
	w.waiting = append(w.waiting, e)
	w.returned = true
}

// review decides what a writer does next.
func (m *Packer) review(w *writer) {
	if w.returned && w.out > 0 {
		return
	}
	if w.returned {
		w.returned = false
		slices.SortStableFunc(w.waiting, func(a, b *entry) int { return cmp.Compare(a.sequence, b.sequence) })
	}
	for len(w.waiting) > 0 && (w.waiting[0].stream.closed || w.lacksEarlier() && w.waiting[0].overdue) {
		if e := w.pop(); e.stream.closed {
			m.answer(e, Answer{Err: ErrStopped})
		} else {
			m.answer(e, Answer{Err: m.gap(e.gap)})
		}
	}
	switch {
	case len(w.waiting) == 0:
		if w.out == 0 && m.writers[w.id] == w {
			delete(m.writers, w.id)
		}
	case w.lacksEarlier() && m.now.Sub(w.waiting[0].arrived) <= gapHold:
		if !w.held {
			w.held = true
			m.held = append(m.held, w)
		}
	case w.waiting[0].awaitsEarlier(), w.awaitsVerdict(): // whose answer brings another review
	case !w.due:
		w.due = true
		m.due = append(m.due, w)
	}
}

// lacksEarlier reports whether the first waiting entry was skipped for a gap that nothing here has filled, or will.
func (w *writer) lacksEarlier() bool {
	first := w.waiting[0]
	return w.out == 0 && first.gap != 0 && first.gap == w.next && first.gap < first.sequence
}

func (w *writer) pop() *entry {
	e := w.waiting[0]
	w.waiting[0], w.waiting = nil, w.waiting[1:]
	return e
}

// reviewLookedUp reviews the writers of entries that a duplicate lookup may have answered. Each may have been forgotten and made anew meanwhile.
func (m *Packer) reviewLookedUp(entries []*entry) {
	for _, e := range entries {
		if w := m.writers[e.writer.id]; w != nil {
			m.review(w)
		}
	}
}

func (m *Packer) reviewHeld() {
	held := m.held
	m.held = nil
	for _, w := range held {
		w.held = false
		m.review(w)
	}
}

// dropAbandoned frees the quota that closed streams' unsent entries take.
func (m *Packer) dropAbandoned() {
	for _, w := range m.writers {
		w.waiting = slices.DeleteFunc(w.waiting, func(e *entry) bool {
			if e.stream.closed {
				m.answer(e, Answer{Err: ErrStopped})
			}
			return e.stream.closed
		})
		m.review(w)
	}
}
