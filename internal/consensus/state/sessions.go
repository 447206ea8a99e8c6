package state

import (
	"errors"
	"maps"
	"slices"
	"sort"

	"example.com/kestrel/internal/pack"
	"example.com/kestrel/ledger"
)

const (
	// MaxHospitals bounds the hospitals that ever write to one log. Only the root can name one.
	MaxHospitals = 4096
	// MaxHospitals7 is that bound at protocol versions 7 and 8, and MaxHospitals6 at version 6.
	MaxHospitals7 = 1024
	MaxHospitals6 = 256
	// MaxSessions bounds one hospital's writers. Past it an eighth of them expire, and none of another hospital's.
	MaxSessions = 160_000
	// SureSessions is how many of a hospital's most recently used writers never expire.
	SureSessions = 100_000

	// A node may sign for any number of systems. Beyond maxCohorts, its hospital's systems share one cohort of each kind.
	maxCohorts = 1 << 10

	// Each hospital has a turn to settle its recent rows once in settleBlocks, so that idle writers leave them.
	// Active writers come back at the cost of one search each, which is little beside their entries in so many blocks.
	settleBlocks = 1024
	// Every checkpoint encodes all hospitals' recent rows, and every copy of the table copies them, while the consensus
	// loop waits. Beyond maxAllRecentRows, which is three times the peak's writers, a hospital does not wait for its turn.
	maxAllRecentRows = 4 * maxRecentRows
	// Many small hospitals could pass that with none having minLevelRows. So from protocol version 9,
	// while all together have over half as many, a hospital settles in its turn as few as minCrowdedRows.
	minCrowdedRows = 64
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
	Next uint64            // the sequence number that is admitted next
	Last ledger.Height     // of its latest run, or 0
	Link ledger.WriterLink // of the entries before Next
}

// Sessions is the session table. Its zero value is empty.
type Sessions struct {
	hospitals []*hospital // in order of first use, so that encoding needs no sort
	index     map[string]int
	floor     uint64 // a recovery has forgotten every writer that is dated below this, or is undated; 0 if none has
}

// A hospital is one hospital's part of the table.
type hospital struct {
	name    string
	cohorts []cohort // in order of first use
	numbers map[cohortID]uint64
	size    int // how many writers it knows
	rows    rows
	floor   uint64 // the table's
}

// A cohort is one system's dated writers, or its undated ones.
type cohort struct {
	cohortID
	horizon uint64 // an unknown writer dated below this may have expired
}

type cohortID struct {
	system string
	dated  bool
}

func (s *Sessions) hospital(name string) *hospital {
	if i, ok := s.index[name]; ok {
		return s.hospitals[i]
	}
	return nil
}

func (s *Sessions) hasRoomFor(hospital string, protocol ledger.Protocol) bool {
	return len(s.hospitals) < mostHospitals(protocol) || s.hospital(hospital) != nil
}

func mostHospitals(protocol ledger.Protocol) int {
	switch {
	case protocol < ledger.Protocol7:
		return MaxHospitals6
	case protocol < ledger.Protocol9:
		return MaxHospitals7
	}
	return MaxHospitals
}

// A spot is where a writer's row is, or would go. It is good until the table next changes.
type spot struct {
	id     rowID    // if the cohort does not exist, it has the next number
	cohort cohortID // of the writer
	recent *Session // in the writer's row, if that is recent
}

// locate finds the spot of a system's writer.
func (h *hospital) locate(system string, w pack.WriterID) spot {
	cohort := cohortID{system, w.Date > 0}
	number, exists := h.numbers[cohort]
	if !exists && len(h.cohorts) >= maxCohorts {
		cohort.system = ""
		w.Hash = pack.HashKey(string(w.Hash[:]) + system)
		number, exists = h.numbers[cohort]
	}
	if !exists {
		number = uint64(len(h.cohorts))
	}
	id := rowID{w, number}
	return spot{id, cohort, h.rows.findRecent(id)}
}

// warmRuns is how many runs' rows are brought into the cache together.
const warmRuns = 32

// warm loads the recent rows that some runs are likely to have, and changes nothing. Between blocks the table leaves the cache,
// and locate would wait for two misses in turn for each run. Here each loop's misses overlap.
func (h *hospital) warm(systems []string, runs []pack.Run) {
	t := &h.rows
	if len(t.recent) == 0 {
		return
	}
	var at [warmRuns]uint64
	for i := range runs {
		w := runs[i].Writer
		at[i] = t.index.home(rowID{w, h.numbers[cohortID{systems[runs[i].System], w.Date > 0}]})
	}
	for i := range runs {
		at[i] = uint64(max(t.index[at[i]], 1) - 1)
	}
	var sum uint64
	for _, i := range at[:len(runs)] {
		sum += uint64(t.recent[i].Hash[0]) + uint64(t.recent[i].Link) // a row may span two lines
	}
	use(sum)
}

// use keeps loads from being compiled away.
//
//go:noinline
func use(uint64) {}

// Lookup returns the writer's session, which for a new writer starts at 1.
func (s *Sessions) Lookup(w Writer) (Session, error) {
	h := s.hospitalOrNew(w.Origin)
	return h.session(new(h.locate(w.System, w.ID)))
}

// hospitalOrNew returns a hospital's part of the table. A new part joins the table when its first session is put.
func (s *Sessions) hospitalOrNew(name string) *hospital {
	if h := s.hospital(name); h != nil {
		return h
	}
	return &hospital{name: name, numbers: map[cohortID]uint64{}, floor: s.floor}
}

func (h *hospital) hasCohort(p *spot) bool { return p.id.cohort < uint64(len(h.cohorts)) }

func (h *hospital) session(p *spot) (Session, error) {
	if p.recent != nil {
		return *p.recent, nil
	}
	if p.id.Date < h.floor {
		return Session{}, ErrExpired
	}
	if !h.hasCohort(p) {
		return Session{Next: 1}, nil
	}
	if session, ok := h.rows.findSettled(p.id); ok {
		return session, nil
	}
	if p.id.Date < h.cohorts[p.id.cohort].horizon {
		return Session{}, ErrExpired
	}
	return Session{Next: 1}, nil
}

// put replaces the old session at one of a hospital's spots.
func (s *Sessions) put(h *hospital, p *spot, old, session Session) {
	if p.recent != nil {
		*p.recent = session
		return
	}
	if len(h.cohorts) == 0 {
		s.add(h)
	}
	if !h.hasCohort(p) {
		h.numbers[p.cohort] = p.id.cohort
		h.cohorts = append(h.cohorts, cohort{cohortID: p.cohort})
	}
	h.rows.add(row{p.id, session})
	if old.Last == 0 {
		h.size++
	}
	if h.size > MaxSessions {
		h.expire()
	}
}

// settleInTurn settles the recent rows of the hospitals, if any, whose turn comes at this height.
func (s *Sessions) settleInTurn(height ledger.Height, protocol ledger.Protocol) {
	for turn := int(height % settleBlocks); turn < len(s.hospitals); turn += settleBlocks {
		rows, least := &s.hospitals[turn].rows, minLevelRows
		if protocol >= ledger.Protocol9 && len(rows.recent) >= minCrowdedRows && s.recentRows() > maxAllRecentRows/2 {
			least = minCrowdedRows
		}
		rows.settleRecent(least)
	}
}

func (s *Sessions) recentRows() (total int) {
	for _, h := range s.hospitals {
		total += len(h.rows.recent)
	}
	return total
}

// settleFullest settles the first hospital of those with the most recent rows, if all together have too many.
func (s *Sessions) settleFullest() {
	var fullest *rows
	total := 0
	for _, h := range s.hospitals {
		total += len(h.rows.recent)
		if fullest == nil || len(h.rows.recent) > len(fullest.recent) {
			fullest = &h.rows
		}
	}
	if total > maxAllRecentRows {
		fullest.settleRecent(minLevelRows)
	}
}

func (s *Sessions) add(h *hospital) {
	if s.index == nil {
		s.index = map[string]int{}
	}
	s.index[h.name] = len(s.hospitals)
	s.hospitals = append(s.hospitals, h)
}

// expire forgets an eighth of the writers. It spares the SureSessions that were used last. Of the others it takes
// the least recently used of the largest cohorts, so that one system's flood leaves the others an equal share.
func (h *hospital) expire() {
	all := h.rows.drain()
	// The rows are far larger than the cache, so they are read only in order.
	lasts := make([]ledger.Height, len(all)/rowBytes)
	cohorts := make([]uint16, len(lasts))
	for i := range lasts {
		r := parseRow(all[i*rowBytes:])
		lasts[i] = r.Last
		cohorts[i] = uint16(r.cohort)
	}
	byAge := newestFirst(lasts)
	sizes := make([]int, len(h.cohorts))
	sure := make([]int, len(h.cohorts))
	for rank, i := range byAge {
		sizes[cohorts[i]]++
		if rank < SureSessions {
			sure[cohorts[i]]++
		}
	}
	const freed = MaxSessions / 8 // at once, so that this sort is rare
	room := shares(sizes, sure, MaxSessions-freed)
	keep := make([]bool, len(byAge))
	for _, i := range byAge {
		keep[i] = room[cohorts[i]] > 0
		room[cohorts[i]]--
	}
	kept := all[:0]
	for i := range keep {
		encoded := all[i*rowBytes:][:rowBytes]
		if keep[i] {
			kept = append(kept, encoded...)
			continue
		}
		co := &h.cohorts[cohorts[i]]
		co.horizon = max(co.horizon, parseRow(encoded).Date+1)
	}
	h.rows.settle(kept)
	h.size = len(kept) / rowBytes
}

// shares divides a total max-min fairly among demands, except that each gets at least its floor.
func shares(demands, floors []int, total int) []int {
	shares := make([]int, len(demands))
	fill := func(level int) (sum int) {
		for i := range shares {
			shares[i] = max(floors[i], min(demands[i], level))
			sum += shares[i]
		}
		return sum
	}
	fill(sort.Search(total, func(level int) bool { return fill(level+1) > total }))
	return shares
}

// Clone returns a copy that can be applied to separately. It shares the settled rows.
func (s *Sessions) Clone() *Sessions {
	clone := &Sessions{index: maps.Clone(s.index), floor: s.floor}
	for _, h := range s.hospitals {
		clone.hospitals = append(clone.hospitals, &hospital{h.name, slices.Clone(h.cohorts), maps.Clone(h.numbers), h.size, h.rows.clone(), h.floor})
	}
	return clone
}

// chunks returns the settled rows, which Code leaves out.
func (s *Sessions) chunks() (chunks []Chunk) {
	for _, h := range s.hospitals {
		for _, level := range h.rows.settled {
			chunks = append(chunks, level.chunks...)
		}
	}
	return chunks
}

// restore takes the settled rows from the front of a snapshot's chunks, and returns the other chunks.
func (s *Sessions) restore(chunks []Chunk) (_ []Chunk, err error) {
	for _, h := range s.hospitals {
		for i := range h.rows.settled {
			chunks, err = h.rows.settled[i].restore(chunks, rowBytes)
			if err != nil {
				return nil, err
			}
		}
	}
	return chunks, nil
}

func (s *Sessions) Code(c *ledger.Codec) {
	hospitals := s.hospitals
	ledger.Pointers(c, &hospitals)
	if c.Decoding() {
		for _, h := range hospitals {
			s.add(h)
		}
	}
}

// codeFloor follows Code, from protocol version 9.
func (s *Sessions) codeFloor(c *ledger.Codec) {
	ledger.Uint64(c, &s.floor)
	for i := 0; c.Decoding() && i < len(s.hospitals); i++ {
		s.hospitals[i].floor = s.floor
	}
}

func (h *hospital) Code(c *ledger.Codec) {
	size := uint64(h.size)
	c.String(&h.name)
	ledger.Varint(c, &size)
	ledger.Each(c, &h.cohorts, func(co *cohort) {
		c.String(&co.system)
		c.Bool(&co.dated)
		ledger.Varint(c, &co.horizon)
	})
	h.rows.Code(c)
	if c.Decoding() {
		h.size = int(min(size, MaxSessions))
		h.numbers = make(map[cohortID]uint64, len(h.cohorts))
		for i, co := range h.cohorts {
			h.numbers[co.cohortID] = uint64(i)
		}
	}
}
