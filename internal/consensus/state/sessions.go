package state

import (
	"errors"
	"maps"
	"slices"

	"example.com/kestrel/internal/pack"
	"example.com/kestrel/ledger"
)

const (
	// MaxSessions bounds one system's dated writers, and separately its undated
	// ones. Past it, the least recently used eighth expire.
	MaxSessions = 1 << 17

	// A node may sign for any number of systems, so a hospital has bounds too. Its further
	// systems share one cohort of each kind, and past its bound its largest cohort loses an eighth.
	maxHospitalCohorts  = 1 << 10
	maxHospitalSessions = 3 * MaxSessions
)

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
	cohorts   []*cohort // in order of first use, so that encoding needs no sort
	index     map[cohortID]int
	hospitals map[string]usage
}

// A usage is how much of the table one hospital takes.
type usage struct{ cohorts, sessions int }

// locate returns the writer's cohort, which may not exist yet, and the writer's id within it.
func (s *Sessions) locate(w Writer) (cohortID, *cohort, pack.WriterID) {
	id := cohortID{w.Origin, w.System, w.ID.Date > 0}
	i, ok := s.index[id]
	if !ok && s.hospitals[w.Origin].cohorts >= maxHospitalCohorts {
		id.system, w.ID.Hash = "", pack.HashKey(string(w.ID.Hash[:])+w.System)
		i, ok = s.index[id]
	}
	if !ok {
		return id, nil, w.ID
	}
	return id, s.cohorts[i], w.ID
}

// Lookup returns the writer's session, which for a new writer starts at 1.
func (s *Sessions) Lookup(w Writer) (Session, error) {
	if _, co, id := s.locate(w); co != nil {
		if session, ok := co.lookup(id); ok {
			return session, nil
		}
		if id.Date < co.horizon {
			return Session{}, ErrExpired
		}
	}
	return Session{Next: 1}, nil
}

func (s *Sessions) put(w Writer, session Session) {
	cohortID, co, id := s.locate(w)
	if co == nil {
		co = &cohort{cohortID: cohortID, index: map[pack.WriterID]int{}}
		s.add(co)
	}
	if !co.put(row{id, session}) {
		return
	}
	used := s.hospitals[w.Origin]
	switch used.sessions++; {
	case co.size > MaxSessions:
		used.sessions -= co.expire()
	case used.sessions > maxHospitalSessions:
		for _, other := range s.cohorts {
			if other.origin == w.Origin && other.size > co.size {
				co = other
			}
		}
		used.sessions -= co.expire()
	}
	s.hospitals[w.Origin] = used
}

func (s *Sessions) add(co *cohort) {
	if s.index == nil {
		s.index, s.hospitals = map[cohortID]int{}, map[string]usage{}
	}
	used := s.hospitals[co.origin]
	s.hospitals[co.origin] = usage{used.cohorts + 1, used.sessions + co.size}
	s.index[co.cohortID], s.cohorts = len(s.cohorts), append(s.cohorts, co)
}

// Clone returns a copy that can be applied to separately. It shares the settled rows.
func (s *Sessions) Clone() *Sessions {
	clone := &Sessions{index: maps.Clone(s.index), hospitals: maps.Clone(s.hospitals)}
	for _, co := range s.cohorts {
		copied := *co
		copied.recent, copied.index = slices.Clone(co.recent), maps.Clone(co.index)
		clone.cohorts = append(clone.cohorts, &copied)
	}
	return clone
}

// chunks returns the settled rows, which Code leaves out.
func (s *Sessions) chunks() (chunks []Chunk) {
	for _, co := range s.cohorts {
		if co.settled.Hash != (ledger.Hash{}) {
			chunks = append(chunks, co.settled)
		}
	}
	return chunks
}

// restore takes the settled rows from the front of a snapshot's chunks, and returns the other chunks.
func (s *Sessions) restore(chunks []Chunk) ([]Chunk, error) {
	for _, co := range s.cohorts {
		if co.settled.Hash == (ledger.Hash{}) {
			continue
		}
		if len(chunks) == 0 || chunks[0].Hash != co.settled.Hash || len(chunks[0].Data)%rowBytes != 0 {
			return nil, errors.New("a chunk of sessions is missing or malformed")
		}
		co.settled, chunks = chunks[0], chunks[1:]
	}
	return chunks, nil
}

func (s *Sessions) Code(c *ledger.Codec) {
	cohorts := s.cohorts
	if ledger.Pointers(c, &cohorts); c.Decoding() {
		for _, co := range cohorts {
			s.add(co)
		}
	}
}
