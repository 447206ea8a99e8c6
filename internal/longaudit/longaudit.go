// Package longaudit audits a log of any age. It decides what an [audit.Auditor] reads from archives, data folders and nodes.
//
// It goes in three steps, and stops at the first that shows a fork and a liar:
//
//  1. the headers at the heights of the commits that the auditor was given, which show a fork inside one round;
//  2. each store's charters and head, and the descents to those commits, which show whether they are in the log;
//  3. all of every store, in bounded memory, which shows a fork that lies only in the stores.
//
// journal/design/audit-at-any-age.md has the reasons.
package longaudit

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"example.com/kestrel/audit"
	"example.com/kestrel/internal/ranges"
	"example.com/kestrel/internal/store/blockstore"
	"example.com/kestrel/ledger"
)

const (
	// heldBlocks is how many blocks the auditor holds before it forgets any.
	heldBlocks = 1 << 17
	// shortLog is the height up to which a log costs little to read whole, even once a liar is named.
	shortLog = 1 << 13
	// maxFetches bounds the rounds of fetching by height. Bisecting the longest log takes about 50.
	maxFetches = 200
	// chartersAtOnce go to the auditor together, so that it can use every core.
	chartersAtOnce = 256
	// maxLiveBytes bounds what the auditor holds of a live node, which could otherwise send junk for ever.
	maxLiveBytes = 1 << 30
)

var errDropped = errors.New("the sources' headers all lie above --to-block, so they cannot show that there is no fork: add the archive")

// A Store is a source that holds much of the log, and can be read again.
type Store struct {
	Name string
	Live bool
	// Read hands each the records of a part, or all if that is nil, and stops at each's first error. It may give more
	// than the part. It fails with [errors.ErrUnsupported] if the store can only be read whole.
	Read func(part *blockstore.Selection, each func(audit.Record) error) error
	// Err is set by the audit if it could not read what it needed.
	Err error

	heldBytes int
}

// An Extent says how much of the stores an audit reads.
type Extent int

// The extents.
const (
	UntilProved Extent = iota // everything, unless the given commits lead to a fork and a liar first
	Quick                     // only what the given commits need
	Whole                     // everything
)

// An Audit is one reading of some stores.
type Audit struct {
	Auditor *audit.Auditor // it already has the evidence from outside the stores
	Stores  []*Store
	Heights ranges.Range // blocks outside are left out
	// BeforeWhole is told what the given commits have shown, if a long log must then be read whole.
	BeforeWhole func(*audit.Report)

	hold    int           // heldBlocks, unless a test has set it
	short   ledger.Height // shortLog, likewise
	thinned bool          // the auditor may have forgotten blocks
	asked   ranges.Ranges // the heights that have been fetched
	lowest  ledger.Height // of the headers that the stores have, from the first of the heights up; 0 if there is none
}

// Run returns the report, and whether the stores were read whole. The error means that the report may have missed something.
func (a *Audit) Run(extent Extent) (_ *audit.Report, whole bool, _ error) {
	a.Auditor.Pin()
	if len(a.Stores) > 0 && (extent == Quick || extent == UntilProved && a.isLong()) {
		r, err := a.checkGiven()
		if extent == Quick || namesLiar(r) {
			return r, false, err
		}
		a.BeforeWhole(r)
	}
	r, err := a.readWhole()
	if a.lowest > a.Heights.High {
		err = errDropped
	}
	return r, true, err
}

// namesLiar reports whether the report has a fork, and a lie of its era. Lost state is not enough, since what is unread may show who lied.
func namesLiar(r *audit.Report) bool {
	return r.Fork != nil && slices.ContainsFunc(r.VerdictOn(r.Fork.Era), func(p *ledger.Proof) bool { return p.Offence.Lie() })
}

// Report judges the evidence so far. It leaves out the break that Heights has made: that below a charter's base which is above them.
func (a *Audit) Report() *audit.Report {
	r := a.Auditor.Report()
	if a.Heights.High < blockstore.EveryHeight.High {
		r.Breaks = slices.DeleteFunc(r.Breaks, func(b audit.Break) bool { return b.High.Height > a.Heights.High })
	}
	return r
}

// isLong reports whether any store has a block far above the first of the heights.
func (a *Audit) isLong() bool {
	far := ranges.Ranges{}.With(ranges.Range{Low: a.Heights.Low + cmp.Or(a.short, shortLog), High: a.Heights.High})
	found := errors.New("found")
	return len(far) > 0 && slices.ContainsFunc(a.Stores, func(s *Store) bool {
		err := s.Read(&blockstore.Selection{Heights: far}, func(r audit.Record) error {
			r = Cut(r, far)
			if r.Commit != nil && len(r.Commit.Proposals) > 0 {
				return found
			}
			return nil
		})
		if !errors.Is(err, found) && !errors.Is(err, errors.ErrUnsupported) {
			s.Err = err
		}
		return errors.Is(err, found)
	})
}

// checkGiven is steps 1 and 2.
func (a *Audit) checkGiven() (*audit.Report, error) {
	r, err := a.settle(nil)
	if namesLiar(r) {
		return r, err
	}
	for _, s := range a.Stores {
		a.read(s, &blockstore.Selection{Head: true}, ranges.Ranges{a.Heights}, a.Auditor.AddRecord)
	}
	return a.settle(nil)
}

// readWhole is step 3.
func (a *Audit) readWhole() (*audit.Report, error) {
	a.hold = cmp.Or(a.hold, heldBlocks)
	limit := a.Auditor.Held() + a.hold
	for _, s := range a.Stores {
		if !s.Live || errors.Is(s.Err, errors.ErrUnsupported) { // a node that is away is not waited for twice
			s.Err = nil
		}
		a.read(s, nil, ranges.Ranges{a.Heights}, func(r audit.Record) {
			// Certificates follow their headers, so it thins only before more headers.
			if r.Commit != nil && len(r.Commit.Proposals) > 0 && a.Auditor.Held() >= limit {
				s.heldBytes = max(s.heldBytes-a.Auditor.Thin(), 0)
				limit = a.Auditor.Held()*3/2 + a.hold
				a.thinned = true
			}
			a.Auditor.AddRecord(r)
		})
	}
	if !a.thinned {
		return a.Report(), nil
	}
	a.asked = nil
	failures := make([]error, len(a.Stores))
	for i, s := range a.Stores { // what a store gave before it failed may be needed again
		failures[i], s.Err = s.Err, nil
	}
	r, err := a.settle(&parting{compared: a.hold})
	for i, s := range a.Stores {
		if failures[i] != nil {
			s.Err = failures[i]
		}
	}
	return r, err
}

// settle fetches what the auditor wants, and what the search does unless that is nil, until neither wants anything new.
func (a *Audit) settle(search *parting) (*audit.Report, error) {
	for range maxFetches {
		r := a.Report()
		wanted := a.unasked(wantedBy(a.Auditor, r))
		for len(wanted) == 0 && search != nil && r.Fork != nil {
			next, more := search.next(r.Fork.Height)
			if !more {
				break
			}
			wanted = a.unasked(ranges.Ranges{next})
		}
		if len(wanted) == 0 {
			return r, nil
		}
		for some := range slices.Chunk(wanted, blockstore.MaxSelectedRuns) {
			for _, s := range a.Stores {
				a.read(s, &blockstore.Selection{Heights: some}, some, a.Auditor.AddWanted)
			}
		}
		a.asked = union(slices.Concat(a.asked, wanted))
	}
	return a.Report(), errors.New("the sources keep giving evidence that needs more: audit fewer of them at a time")
}

func wantedBy(auditor *audit.Auditor, r *audit.Report) ranges.Ranges {
	var runs []ranges.Range
	headers, commits := auditor.Wanted(r)
	for _, h := range headers {
		runs = append(runs, ranges.Range{Low: h, High: h})
	}
	for _, h := range commits {
		runs = append(runs, toCertificate(h))
	}
	return union(runs)
}

// toCertificate returns heights from h up, among which a store has a certificate.
func toCertificate(h ledger.Height) ranges.Range {
	return ranges.Range{Low: h, High: h + blockstore.CertifiedWithin}
}

// union joins any number of runs at the cost of one sort. It leaves out heights that no block can have.
func union(runs []ranges.Range) (all ranges.Ranges) {
	slices.SortFunc(runs, func(x, y ranges.Range) int { return cmp.Compare(x.Low, y.Low) })
	for _, run := range runs {
		run = run.Overlap(blockstore.EveryHeight)
		switch {
		case run.Len() == 0:
		case len(all) > 0 && run.Low <= all[len(all)-1].High+1:
			all[len(all)-1].High = max(all[len(all)-1].High, run.High)
		default:
			all = append(all, run)
		}
	}
	return all
}

func (a *Audit) unasked(wanted ranges.Ranges) (rest ranges.Ranges) {
	for _, run := range wanted {
		rest = append(rest, a.asked.Holes(run.Overlap(a.Heights))...)
	}
	return rest
}

// read hands add what a part of a store has of the heights, unless the store has failed before.
func (a *Audit) read(s *Store, part *blockstore.Selection, heights ranges.Ranges, add func(audit.Record)) {
	if s.Err != nil {
		return
	}
	byHeight := part != nil && !part.Head
	var charters []*ledger.Charter
	addCharters := func() {
		a.Auditor.AddCharters(charters)
		charters = nil
	}
	defer addCharters()
	each := func(r audit.Record) error {
		a.noteLowest(r.Commit)
		r = Cut(r, heights)
		if r.Commit == nil {
			if byHeight {
				return nil
			}
			s.heldBytes += ledger.Size(&r)
		} else {
			s.heldBytes += commitBytes(r.Commit)
		}
		if s.Live && s.heldBytes > maxLiveBytes {
			return errors.New("it sends more that is not committed than one audit can hold: choose a part with --from-block and --to-block")
		}
		if r.Charter == nil || len(charters) == chartersAtOnce {
			addCharters()
		}
		if r.Charter != nil {
			charters = append(charters, r.Charter)
		} else {
			add(r)
		}
		return nil
	}
	s.Err = s.Read(part, each)
	switch {
	case !errors.Is(s.Err, errors.ErrUnsupported):
	case byHeight && a.thinned: // what was forgotten must be had again, at any cost
		s.Err = s.Read(nil, each)
	default:
		s.Err = fmt.Errorf("it can only be read whole, which --whole does: %w", s.Err)
	}
}

func (a *Audit) noteLowest(c *ledger.Commit) {
	if c == nil {
		return
	}
	for i := range c.Proposals {
		if h := c.Proposals[i].Height; h >= a.Heights.Low && (a.lowest == 0 || h < a.lowest) {
			a.lowest = h
		}
	}
}

func commitBytes(c *ledger.Commit) int {
	bytes := len(c.Proposals) * audit.ProposalBytes
	if len(c.Certificate.Votes) > 0 {
		bytes += ledger.Size(&c.Certificate)
	}
	return bytes
}

// Cut returns a record without the proposals and the certificate that are outside the heights.
// It leaves charters alone, because an audit of any part needs all of them.
func Cut(r audit.Record, heights ranges.Ranges) audit.Record {
	if r.Commit == nil {
		return r
	}
	c := *r.Commit
	outside := func(p ledger.Proposal) bool { return !heights.Has(p.Height) }
	if slices.ContainsFunc(c.Proposals, outside) { // the copy is no larger than what is left
		c.Proposals = slices.Clone(slices.DeleteFunc(slices.Clone(c.Proposals), outside))
	}
	if !heights.Has(c.Certificate.Tip.Height) {
		c.Certificate = ledger.Certificate{}
	}
	return audit.Record{Commit: &c}
}
