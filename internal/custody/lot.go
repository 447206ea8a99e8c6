package custody

import (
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
	// maxReaders bounds the readers of one copier's work. A check that fails for all of them may be the copier's fault.
	maxReaders = 3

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
//	copying  copier is set, and reader is nil
//	reading  both are set. The copier is still asked, so that every acceptor comes to hear it
//
// It leaves the table when the log has all its blocks.
type lot struct {
	blocks ranges.Range
	stocks bool

	copier, reader *shift
	copied         ranges.Ranges // by the copier's word
	restUntil      time.Duration
	readers        int // that this attempt has had
	attempts       int // that have ended
	overdue        int // how many of its jobs have been
}

// A shift is one archiver's turn at a job.
type shift struct {
	node                    ledger.Key
	job                     Job
	began, askedAt, heardAt time.Duration
	finished                bool
}

// shift returns the one that the lot waits for, or nil.
func (l *lot) shift() *shift {
	if l.reader != nil {
		return l.reader
	}
	return l.copier
}

// advance is for a lot that is not resting. It takes the lot's blocks that are still wanted, and the date that its finding must bear.
func (l *lot) advance(f *filler, wanted ranges.Ranges, at ledger.Height) {
	switch s := l.shift(); {
	case s.job.At < at && (l.stocks || f.record.Damaged.Overlaps(s.job.Blocks)): // the log would refuse so old a finding
		l.copier, l.reader = nil, nil
	case s.finished && (f.now > s.heardAt+recordedWithin || !l.stocks && len(l.copied.Common(wanted)) == 0):
		l.fail(f)
	case s.finished:
	case f.now > s.heardAt+silentAfter:
		l.passOn(f, benchFor)
	case f.log.Behind:
		s.began = f.now
	case f.now > s.began+min(max(overdueFactor*f.took, leastAllowed), mostAllowed)<<min(l.overdue, maxDoublings):
		l.overdue++
		l.passOn(f, benchFor)
	}
	for _, s := range []*shift{l.copier, l.reader} {
		if s != nil && f.now >= s.askedAt+askEvery {
			s.ask(f)
		}
	}
}

func (l *lot) turn() uint64 { return uint64(l.blocks.Low/lotBlocks) + uint64(l.attempts) } //nolint:gosec // not negative

// begin reports whether some archiver is fit for the job.
func (l *lot) begin(f *filler, wanted ranges.Ranges, at ledger.Height) bool {
	job := Job{Kind: Stock, Store: f.name, Marker: f.record.Marker, At: at}
	if !l.stocks {
		job.Kind, job.Blocks = Copy, ranges.Range{Low: wanted[0].Low, High: top(wanted)}
	}
	node, ok := f.pick(f.archivers.Order(l.turn()))
	if ok {
		l.copier, l.readers = newShift(f, node, job), 0
	}
	return ok
}

// beginReading gives the copier's blocks to a partner of the copier. It fails the attempt if none is left.
func (l *lot) beginReading(f *filler) {
	job := l.copier.job
	job.Kind = CheckStock
	if !l.stocks {
		job.Kind, job.Blocks = Read, ranges.Range{Low: l.copied[0].Low, High: top(l.copied)}
	}
	rota := f.archivers.Checkers(l.turn(), l.copier.node)
	if f.archivers.Pairs(l.copier.node, l.copier.node) {
		rota = append(rota, l.copier.node)
	}
	if node, ok := f.pick(rota); ok {
		l.reader = newShift(f, node, job)
		l.readers++
	} else {
		l.fail(f)
	}
}

// hear takes an answer of the archiver that the lot waits for.
func (l *lot) hear(f *filler, r Report) {
	s := l.shift()
	s.heardAt = f.now
	if r.Kind == Unable {
		l.passOn(f, retryAfter)
	}
	if r.Kind != Finished {
		return
	}
	s.finished = true
	f.took = max(f.now-s.began, f.took-f.took/8)
	if s == l.copier {
		l.copied = r.Blocks.Within(s.job.Blocks)
	} else {
		l.copied = l.copied.Common(r.Blocks)
	}
	switch {
	case !l.stocks && len(l.copied) == 0:
		l.fail(f)
	case s == l.copier && (r.Wrote || !f.log.Membership.ReadsBack()):
		l.beginReading(f)
	}
}

// passOn takes the turn from the archiver that the lot waits for.
func (l *lot) passOn(f *filler, bench time.Duration) {
	f.bench(l.shift().node, bench)
	if l.reader != nil && l.readers < maxReaders && !f.log.Membership.ReadsBack() {
		l.beginReading(f)
	} else {
		l.fail(f)
	}
}

// fail ends an attempt. The next goes to another copier.
func (l *lot) fail(f *filler) {
	l.copier, l.reader = nil, nil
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
