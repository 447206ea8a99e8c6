package state

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"example.com/kestrel/ledger"
)

// MaxSessions bounds one origin's dated writers, and separately its undated
// ones. Past it, the least recently used eighth expire.
const MaxSessions = 1 << 14

// ErrExpired reports a writer whose session may have been forgotten, so that
// a resend could not be told from a new append.
var ErrExpired = errors.New("the writer's session has expired")

// A Writer is the source of one ordered sequence of entries.
//
// An id may end in "@POSITION": the log's length, or less, when the id was made
// up. That date lets a bounded table tell an expired writer from a new one,
// because it need only remember the latest date that it has forgotten.
type Writer struct{ Origin, ID string }

func (w Writer) String() string { return w.Origin + "/" + w.ID }

// Date returns the position in the writer's id, or 0 if it has none.
func (w Writer) Date() (_ ledger.Position, dated bool) {
	at := strings.LastIndexByte(w.ID, '@')
	if at < 0 {
		return 0, false
	}
	date, err := strconv.ParseUint(w.ID[at+1:], 10, 64)
	if err != nil {
		return 0, false
	}
	return ledger.Position(date), true
}

func (w *Writer) Code(c *ledger.Codec) {
	c.String(&w.Origin)
	c.String(&w.ID)
}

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
	origin string
	dated  bool
}

// A cohort is one origin's dated writers, or its undated ones. Writers expire within their
// cohort, so that no origin can expire another's.
type cohort struct {
	cohortID
	horizon ledger.Position // an unknown writer dated below this may have expired
	rows    []row
	index   map[string]int
}

type row struct {
	id string
	Session
}

// Lookup returns the writer's session, which for a new writer starts at 1.
func (s *Sessions) Lookup(w Writer) (Session, error) {
	date, dated := w.Date()
	if i, ok := s.index[cohortID{w.Origin, dated}]; ok {
		co := s.cohorts[i]
		if j, ok := co.index[w.ID]; ok {
			return co.rows[j].Session, nil
		}
		if date < co.horizon {
			return Session{}, ErrExpired
		}
	}
	return Session{Next: 1}, nil
}

// Apply moves the table past b's runs.
func (s *Sessions) Apply(b *Block) error {
	for _, run := range b.Runs {
		if err := s.Admit(run, &b.Header); err != nil {
			return fmt.Errorf("block %d: %v: %w", b.Height, run.Writer, err)
		}
	}
	return nil
}

// Admit records one run of the block with the given height and first position,
// or changes nothing and says why not.
func (s *Sessions) Admit(run Run, in *ledger.Header) error {
	session, err := s.Lookup(run.Writer)
	date, dated := run.Writer.Date()
	switch {
	case err != nil:
		return err
	case run.First != session.Next || run.Previous != session.Last:
		return fmt.Errorf("sequence number %d is not next", run.First)
	case date > in.First:
		return errors.New("the writer is dated beyond the end of the log")
	}
	s.cohort(cohortID{run.Writer.Origin, dated}).put(row{run.Writer.ID, Session{run.First + run.Count, in.Height}})
	return nil
}

func (s *Sessions) cohort(id cohortID) *cohort {
	if i, ok := s.index[id]; ok {
		return s.cohorts[i]
	}
	if s.index == nil {
		s.index = map[cohortID]int{}
	}
	co := &cohort{cohortID: id, index: map[string]int{}}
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
		date, _ := Writer{ID: r.id}.Date()
		co.horizon = max(co.horizon, date+1)
	}
	co.rows = slices.Delete(co.rows, 0, n)
	co.reindex()
}

func (co *cohort) reindex() {
	co.index = make(map[string]int, len(co.rows))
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
	c.Bool(&co.dated)
	ledger.Uint64(c, &co.horizon)
	ledger.Each(c, &co.rows, func(r *row) {
		c.String(&r.id)
		ledger.Uint64(c, &r.Next)
		ledger.Uint64(c, &r.Last)
	})
}
