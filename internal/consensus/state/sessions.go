package state

import (
	"cmp"
	"errors"
	"maps"
	"slices"

	"example.com/kestrel/internal/pack"
	"example.com/kestrel/ledger"
)

// MaxSessions bounds one system's dated writers, and separately its undated
// ones. Past it, the least recently used eighth expire.
const MaxSessions = 1 << 14

// ErrExpired reports a writer whose session may have been forgotten, so that
// a resend could not be told from a new append.
var ErrExpired = errors.New("the writer's session has expired")

// A Writer is the source of one ordered sequence of entries.
type Writer struct {
	Origin, System string
	ID             pack.WriterID
}

// WriterOf returns the entry's writer.
func WriterOf(e *ledger.Entry) Writer { return Writer{e.Origin, e.System, pack.HashWriter(e.Writer)} }

// A Session is how far a writer has got.
type Session struct {
	Next uint64        // the sequence number that is admitted next
	Last ledger.Height // of its latest run, or 0
}

// Sessions is the session table. Its zero value is empty.
type Sessions struct {
	cohorts []*cohort // in order of first use, so that encoding needs no sort
	index   map[cohortID]int
}

type cohortID struct {
	origin, system string
	dated          bool
}

// A cohort is one system's dated writers, or its undated ones. Writers expire within their
// cohort, so that no system can expire another's.
type cohort struct {
	cohortID
	horizon uint64 // an unknown writer dated below this may have expired
	rows    []row
	index   map[pack.WriterID]int
}

type row struct {
	id pack.WriterID
	Session
}

func (w *Writer) cohort() cohortID { return cohortID{w.Origin, w.System, w.ID.Date > 0} }

// Lookup returns the writer's session, which for a new writer starts at 1.
func (s *Sessions) Lookup(w Writer) (Session, error) {
	if i, ok := s.index[w.cohort()]; ok {
		co := s.cohorts[i]
		if j, ok := co.index[w.ID]; ok {
			return co.rows[j].Session, nil
		}
		if w.ID.Date < co.horizon {
			return Session{}, ErrExpired
		}
	}
	return Session{Next: 1}, nil
}

func (s *Sessions) put(w Writer, session Session) { s.cohort(w.cohort()).put(row{w.ID, session}) }

func (s *Sessions) cohort(id cohortID) *cohort {
	if i, ok := s.index[id]; ok {
		return s.cohorts[i]
	}
	if s.index == nil {
		s.index = map[cohortID]int{}
	}
	co := &cohort{cohortID: id, index: map[pack.WriterID]int{}}
	s.index[id], s.cohorts = len(s.cohorts), append(s.cohorts, co)
	return co
}

func (co *cohort) put(r row) {
	if i, ok := co.index[r.id]; ok {
		co.rows[i].Session = r.Session
		return
	}
	if len(co.rows) >= MaxSessions {
		co.expire(MaxSessions / 8)
	}
	co.index[r.id], co.rows = len(co.rows), append(co.rows, r)
}

func (co *cohort) expire(n int) {
	slices.SortStableFunc(co.rows, func(a, b row) int { return cmp.Compare(a.Last, b.Last) })
	for _, r := range co.rows[:n] {
		co.horizon = max(co.horizon, r.id.Date+1)
	}
	co.rows = slices.Delete(co.rows, 0, n)
	co.reindex()
}

func (co *cohort) reindex() {
	co.index = make(map[pack.WriterID]int, len(co.rows))
	for i, r := range co.rows {
		co.index[r.id] = i
	}
}

// Clone returns a copy that can be applied to separately.
func (s *Sessions) Clone() *Sessions {
	clone := &Sessions{index: maps.Clone(s.index)}
	for _, co := range s.cohorts {
		clone.cohorts = append(clone.cohorts, &cohort{co.cohortID, co.horizon, slices.Clone(co.rows), maps.Clone(co.index)})
	}
	return clone
}

func (s *Sessions) Code(c *ledger.Codec) {
	ledger.Pointers(c, &s.cohorts)
	if !c.Decoding() {
		return
	}
	s.index = map[cohortID]int{}
	for i, co := range s.cohorts {
		s.index[co.cohortID] = i
		co.reindex()
	}
}

func (co *cohort) Code(c *ledger.Codec) {
	c.String(&co.origin)
	c.String(&co.system)
	c.Bool(&co.dated)
	ledger.Uint64(c, &co.horizon)
	ledger.Each(c, &co.rows, func(r *row) {
		r.id.Code(c)
		ledger.Varint(c, &r.Next)
		ledger.Varint(c, &r.Last)
	})
}
