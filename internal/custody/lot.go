package custody

import (
	"slices"
	"time"

	"example.com/kestrel/internal/ranges"
	"example.com/kestrel/ledger"
)

const (
	// askEvery is how often the leader repeats an ask. A worker that has answered none for silentAfter loses its turn.
	askEvery    = 500 * time.Millisecond
	silentAfter = 5 * askEvery
	// An archiver that was silent or overdue is passed over for benchFor, and one that said it was unable for retryAfter.
	benchFor = 10 * time.Second
	// maxStandIns bounds the readers that are replaced in one attempt. A check that fails for all of them may be the copier's fault.
	maxStandIns = 2

	// A job is overdue after overdueFactor times what jobs have lately taken, within these bounds.
	// That doubles each time a lot's job has been overdue, since the store may be slow for all.
	overdueFactor             = 4
	leastAllowed, mostAllowed = 10 * time.Second, 10 * time.Minute
	maxDoublings              = 14
	recordedWithin            = 5 * time.Second // from the reader's word, or the lot is done again
	shortestRest, longestRest = 250 * time.Millisecond, 8 * time.Second
)

// A lot is the leader's record of the work on some blocks of a store, or on its stocking. It is in one of three states:
//
//	resting  copier is nil. The next attempt begins at restUntil
//	copying  copier is set, and there are no readers
//	reading  there is a reader, or two side by side. Those that have finished are still asked, so that every acceptor comes to hear them
//
// It leaves the table when the log has all its blocks.
type lot struct {
	blocks ranges.Range
	stocks bool

	copier     *shift
	readers    []*shift
	copied     ranges.Ranges // by the word of all that have finished
	finishedAt time.Duration // when the last of those did
	restUntil  time.Duration
	standIns   int // that this attempt has had
	attempts   int // that have ended
	overdue    int // how many of its jobs have been
}

// A shift is one archiver's turn at a job.
type shift struct {
	node                    ledger.Key
	job                     Job
	began, askedAt, heardAt time.Duration
	finished                bool
}

// shifts returns the copier's and the readers', in a list of the caller's own. It is empty while the lot rests.
func (l *lot) shifts() []*shift {
	if l.copier == nil {
		return nil
	}
	return append([]*shift{l.copier}, l.readers...)
}

// awaited returns the shifts that have yet to finish.
func (l *lot) awaited() []*shift {
	return slices.DeleteFunc(l.shifts(), func(s *shift) bool { return s.finished })
}

// advance is for a lot that is not resting. It takes the lot's blocks that are still wanted, and the date that its finding must bear.
func (l *lot) advance(f *filler, wanted ranges.Ranges, at ledger.Height) {
	if len(l.readers) > 0 { // the pairs may have been dealt anew
		l.addReaders(f)
	}
	switch {
	case l.copier == nil:
	case l.copier.job.At < at && (l.stocks || f.record.Damaged.Overlaps(l.copier.job.Blocks)): // the log would refuse so old a finding
		l.copier, l.readers = nil, nil
	case len(l.awaited()) == 0 && (f.now > l.finishedAt+recordedWithin || !l.stocks && len(l.copied.Common(wanted)) == 0):
		l.fail(f)
	}
	for _, s := range l.awaited() {
		switch {
		case l.copier == nil: // the other reader has ended the attempt
		case f.now > s.heardAt+silentAfter:
			l.passOn(f, s, benchFor)
		case f.log.Behind:
			s.began = f.now
		case f.now > s.began+min(max(overdueFactor*f.took, leastAllowed), mostAllowed)<<min(l.overdue, maxDoublings):
			l.overdue++
			l.passOn(f, s, benchFor)
		}
	}
	for _, s := range l.shifts() {
		if f.now >= s.askedAt+askEvery {
			s.ask(f)
		}
	}
}

func (l *lot) turn() uint64 { return uint64(l.blocks.Low/lotBlocks) + uint64(l.attempts) } //nolint:gosec // not negative

// begin reports whether some archiver is fit for the job.
func (l *lot) begin(f *filler, wanted ranges.Ranges, at ledger.Height) bool {
	job := Job{Kind: Stock, Store: f.name, Marker: f.record.Marker, At: at}
	if later := wanted.Without(below(f.archivers.PairsFrom())); len(later) > 0 { // the rest may take another reader, and is left to the next attempt
		wanted = later
	}
	if !l.stocks {
		job.Kind, job.Blocks = Copy, ranges.Range{Low: wanted[0].Low, High: top(wanted)}
	}
	node, ok := f.pick(f.archivers.Order(l.turn()))
	if ok {
		l.copier, l.standIns = newShift(f, node, job), 0
	}
	return ok
}

// addReaders gives the copier's blocks to as many readers as the log needs. It fails the attempt if too few are left.
func (l *lot) addReaders(f *filler) {
	job := l.copier.job
	job.Kind = CheckStock
	if !l.stocks {
		job.Kind, job.Blocks = Read, ranges.Range{Low: l.copied[0].Low, High: top(l.copied)}
	}
	var nodes []ledger.Key
	for _, s := range l.shifts() {
		nodes = append(nodes, s.node)
	}
	for len(l.readers) == 0 || !f.log.Membership.ReadsBack() && !f.archivers.Suffice(job.Blocks, nodes...) {
		rota := f.archivers.Checkers(l.turn(), job.Blocks, nodes...)
		if f.archivers.Pairs(l.copier.node, l.copier.node) {
			rota = append(rota, l.copier.node)
		}
		node, ok := f.pick(rota)
		if !ok {
			l.fail(f)
			return
		}
		l.readers, nodes = append(l.readers, newShift(f, node, job)), append(nodes, node)
	}
}

// hear takes the answer of a shift that the lot waits for.
func (l *lot) hear(f *filler, s *shift, r Report) {
	s.heardAt = f.now
	if r.Kind == Unable {
		l.passOn(f, s, retryAfter)
	}
	if r.Kind != Finished {
		return
	}
	s.finished, l.finishedAt = true, f.now
	f.noteFinished(s.job, f.now-s.began)
	if s == l.copier {
		l.copied = r.Blocks.Within(s.job.Blocks)
	} else {
		l.copied = l.copied.Common(r.Blocks)
	}
	switch {
	case !l.stocks && len(l.copied) == 0:
		l.fail(f)
	case s == l.copier && (r.Wrote || !f.log.Membership.ReadsBack()):
		l.addReaders(f)
	}
}

// passOn takes the turn from a shift that the lot waits for.
func (l *lot) passOn(f *filler, s *shift, bench time.Duration) {
	f.bench(s.node, bench)
	if s != l.copier && l.standIns < maxStandIns && !f.log.Membership.ReadsBack() {
		l.readers = without(l.readers, s)
		l.standIns++
		l.addReaders(f)
	} else {
		l.fail(f)
	}
}

// fail ends an attempt. The next goes to another copier.
func (l *lot) fail(f *filler) {
	l.copier, l.readers = nil, nil
	l.restUntil = f.now + min(shortestRest<<min(l.attempts, maxDoublings), longestRest)
	l.attempts++
}

func newShift(f *filler, node ledger.Key, job Job) *shift {
	s := &shift{node: node, job: job, began: f.now, heardAt: f.now}
	s.ask(f)
	return s
}

func (s *shift) ask(f *filler) {
	s.askedAt = f.now
	f.send(Report{Kind: Asked, Job: s.job}, s.node)
}
