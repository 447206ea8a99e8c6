package custody

import (
	"slices"
	"time"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/ranges"
	"example.com/kestrel/ledger"
)

const (
	// lookLasts is how long a look at a store's marker counts. A node that was paused for longer must look again.
	lookLasts = time.Minute
	// replacedAfter is how long a place must answer without its marker before it is begun afresh.
	replacedAfter = 10 * time.Second
	// recentBlocks is how far below KeepFrom an acceptor lists a store that has come back. One that was put back from a backup lacks its newest blocks.
	recentBlocks = 8192
	// maxMissingRuns bounds the damage that is remembered and that the log has yet to record.
	maxMissingRuns = 1024
)

// A store is what this node knows of one store. All of it is of the place with the marker that the log has now.
type store struct {
	*node
	name      string
	record    state.Store // the log's; zero while the log does not list the store
	archivers *Archivers  // nil while the log does not list the store
	// markedBelow is KeepFrom when this node first saw the log with that marker. No uploader will store the blocks below.
	markedBelow ledger.Height

	sight    sight
	attested Attested

	// These are blocks that the log says it has, and that this node does not count.
	missing  ranges.Ranges // this node has found them wanting
	unlisted ranges.Ranges // for trims: the store has been away since this node listed them
	unread   ranges.Ranges // for trims: any one node could have replaced them

	withheld    ranges.Ranges // those of the missing and the damaged that the store lists and will not give
	whyWithheld error
	refusal     error // why this node's last copy to the store failed

	chores   chores
	filler   filler
	worker   worker
	vouchers vouchers
	rounds   roundKeeper
	wraps    wrapKeeper
}

// A sight is what this node has found at a store's address.
type sight struct {
	at  time.Duration // of the last look
	err error         // of the last look

	// The rest is of the last look that the place answered.
	answered  bool
	marker    ledger.Hash
	since     time.Duration // every look since then has been answered with that marker, or with none before it
	flaw      error
	evidenced ranges.Ranges
	last      ledger.Hash // the last marker that was not zero
	volume    uint64      // where a marker last was, even before this process started
	unmounted bool        // the address leads to another file system, or to one where this node has never found a marker
}

func newStore(n *node, name string) *store {
	s := &store{node: n, name: name, sight: sight{volume: n.config.Volumes[name]}}
	s.reset()
	return s
}

// reset forgets all that was of the last marker, and ends the work on it.
func (s *store) reset() {
	if s.chores.store != nil {
		s.chores.stop()
		s.worker.stop()
		s.cancel(s.rounds.task)
		s.wraps.forget()
	}
	*s = store{node: s.node, name: s.name, sight: s.sight, attested: s.attested, archivers: s.archivers}
	s.chores, s.filler, s.worker, s.vouchers = chores{store: s}, filler{store: s}, worker{store: s}, vouchers{store: s}
	s.rounds, s.wraps = roundKeeper{store: s}, wrapKeeper{store: s}
}

func (s *store) unlist() {
	if s.archivers != nil {
		s.archivers = nil
		s.reset()
	}
}

// follow takes the log's record of the store.
func (s *store) follow(record state.Store) {
	membership := s.log.Membership
	renewed := s.archivers == nil || record.Marker != s.record.Marker || record.MarkedAt != s.record.MarkedAt
	if s.archivers == nil || !s.archivers.Suits(membership, s.log.Leader) {
		s.archivers = NewArchivers(membership, s.log.Leader, s.name)
	}
	if renewed {
		s.reset()
		s.markedBelow = membership.KeepFrom
	}
	s.record = record
	if renewed {
		s.doubtRecent()
	}
	s.missing = s.missing.Common(record.Has).Minus(membership.Custody.Lost)
	s.unlisted = s.unlisted.Common(record.Has)
	s.unread = s.unread.Common(record.Has).Without(below(membership.KeepFrom))
	s.withheld = s.withheld.Common(s.missing.Union(record.Damaged))
}

func (s *store) noteLook(look Looked) {
	wasPresent, wasExposed := s.present(), s.exposed()
	v := &s.sight
	if look.Err == nil {
		if !s.answers() || look.Marker != v.marker && v.marker != (ledger.Hash{}) { // a place that was empty has waited already for its new marker
			v.since = s.now
		}
		v.answered, v.marker = true, look.Marker
	}
	if look.Err == nil && look.Marker != (ledger.Hash{}) {
		v.last, v.flaw, v.evidenced, v.volume = look.Marker, look.Flaw, look.Evidenced, look.Volume
	}
	if look.Err == nil {
		v.unmounted = look.Volume != v.volume && (v.volume != 0 || !s.trusted())
	}
	v.at, v.err = s.now, look.Err
	if s.archivers == nil {
		return
	}
	if wasExposed && !s.exposed() {
		s.unread = s.record.Has.Without(below(s.log.Membership.KeepFrom))
	}
	if wasPresent != s.present() { // it may not come back as it was
		s.doubtRecent()
		s.chores.forgetReadings()
		s.wraps.forget()
		s.worker.stop()
		s.vouchers = vouchers{store: s}
	}
}

func (s *store) doubtRecent() {
	keepFrom := s.log.Membership.KeepFrom
	s.unlisted = s.unlisted.Union(s.record.Has.Without(below(keepFrom - min(keepFrom, recentBlocks))))
}

// noteReading takes what any reading or listing has shown.
func (s *store) noteReading(f Found) {
	if s.archivers == nil || f.Marker != s.record.Marker {
		return
	}
	lost := s.log.Membership.Custody.Lost
	s.missing = s.missing.Minus(f.Sound).Union(f.Missing.Common(s.record.Has).Minus(lost))
	if n := len(s.missing); n > maxMissingRuns { // the scrub finds the rest again
		s.missing = s.missing[n-maxMissingRuns:]
	}
	s.unread = s.unread.Minus(f.Sound).Minus(f.Missing)
	s.withheld = s.withheld.Minus(f.Sound)
	if f.Withheld != nil {
		s.withheld, s.whyWithheld = s.withheld.Union(f.Missing), f.Withheld
	}
	s.chores.noteReading(f)
	if len(f.Missing) > 0 {
		s.vouchers.retract(f.Missing)
		s.worker.retract(f.Missing)
	}
	if f.Missing.Common(s.record.Has).Count() > 0 {
		s.rounds.doubt()
		s.wraps.doubt()
	}
}

// run starts a task on the store, and notes what it finds before finish is called.
func (s *store) run(task Task, finish func(Done)) TaskID {
	task.Store, task.Marker = s.name, s.record.Marker
	return s.start(task, func(d Done) {
		if task.Kind == Copy {
			s.refusal = d.Err
		}
		if task.Kind == Copy && d.Wrote { // what it has stored is yet to be read back
			s.noteReading(Found{Marker: task.Marker, Missing: d.Missing, Withheld: d.Withheld})
		} else {
			s.noteReading(Found{Marker: task.Marker, Sound: d.Sound, Missing: d.Missing, Withheld: d.Withheld})
		}
		finish(d)
	})
}

func (s *store) addressed() bool { return slices.Contains(s.config.Stores, s.name) }

// trusted reports whether the store is a trial's folder.
func (s *store) trusted() bool { return s.config.Trusted != nil && s.config.Trusted(s.name) }

// answers reports whether the last look is recent, and was answered.
func (s *store) answers() bool {
	return s.sight.answered && s.sight.err == nil && s.now <= s.sight.at+lookLasts
}

// present reports whether the place answers with the log's marker. Until the log has an archive or a list of stores, any marker will do.
func (s *store) present() bool {
	if s.archivers == nil || !s.answers() || s.sight.marker == (ledger.Hash{}) {
		return false
	}
	return s.sight.marker == s.record.Marker || s.record.Marker == ledger.Hash{} && s.log.Membership.ReadsBack()
}

// replaced reports whether the place last answered without the marker that the log has.
func (s *store) replaced() bool { return s.sight.answered && s.sight.marker != s.record.Marker }

// exposed reports whether any one node could destroy the store, and the operator has not accepted that. Such a store is only a backup.
func (s *store) exposed() bool { return s.sight.flaw != nil && !s.config.Deletable }

// unfitHeir reports whether another store is leaving, and this one is only a backup. A stocking would then show nothing, since any node could undo it.
func (s *store) unfitHeir() bool {
	return s.exposed() && slices.ContainsFunc(s.log.Membership.Stores, func(other state.Store) bool { return other.Leaving() })
}

// reliable reports whether a trim may rest on the store.
func (s *store) reliable() bool { return s.present() && !s.exposed() }

// has returns the blocks that the log records in the store, less those that this node has found wanting.
func (s *store) has() ranges.Ranges { return s.record.Has.Minus(s.missing) }

// witnesses reports whether this node may be asked to witness.
func (s *store) witnesses() bool {
	return s.log.Following && slices.Contains(s.archivers.Acceptors(), s.config.Self)
}

// mayMark reports whether the marker at the store's address, or a new one, may take the place of the log's.
func (s *store) mayMark(others []*store) bool {
	membership := s.log.Membership
	switch first := s.record.Marker == (ledger.Hash{}); {
	case !s.answers() || s.present():
		return false
	case first && s.sight.marker == s.sight.last: // a node that has once seen a marker knows that a place without one is not new
		return true
	case membership.ReadsBack() || !membership.MayMark(&s.record) || s.now < s.sight.since+replacedAfter:
		return false
	case s.sight.marker == (ledger.Hash{}) && (s.sight.unmounted || !slices.ContainsFunc(others, (*store).present)):
		return false // only an operator can tell whether the store will be back
	}
	// The log's record is not enough: two folders that are not mounted look like two stores that were wiped.
	return len(s.record.Has.Common(s.owed()).Minus(inAtLeast(1, others, (*store).present))) == 0
}

// inAtLeast returns the blocks that some number of the stores have, counting only those that pass a test.
func inAtLeast(copies int, stores []*store, counts func(*store) bool) ranges.Ranges {
	var sets []ranges.Ranges
	for _, s := range stores {
		if counts(s) {
			sets = append(sets, s.has())
		}
	}
	return ranges.InAtLeast(copies, sets)
}

// sourcesOf returns the names of the present stores that the log says have some of the blocks, those with the most first.
func sourcesOf(blocks ranges.Range, others []*store) (names []string) {
	for _, whole := range []bool{true, false} {
		for _, s := range others {
			if has := s.has(); s.present() && has.Overlaps(blocks) && whole == (len(setOf(blocks).Minus(has)) == 0) {
				names = append(names, s.name)
			}
		}
	}
	return names
}
