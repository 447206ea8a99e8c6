package verify

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/pace"
	"example.com/kestrel/internal/ranges"
	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/ledger"
)

// No store owes the entries of blocks that are written off, or that were discarded before the log had an archive. But a restore needs
// their headers to link the blocks before a gap, and nodes drop headers only for the stores. So every store is given what is left of those.

// evidencePause parts two passes over those blocks.
const evidencePause = 5 * disk.LeastScrubPause

// headersOnly returns those blocks. Before the log lists its stores, the headers from before its archive are sealed instead.
func headersOnly(m *state.Membership) ranges.Ranges {
	blocks := unowed(m)
	if m.ReadsBack() || !m.HasArchive() {
		blocks = m.Custody.Lost.Without(ranges.Range{Low: 1, High: max(m.OwedFrom(), 1) - 1})
	}
	return blocks
}

// evidenced is the blocks of headersOnly whose evidence this node has read back, from the store with a marker.
type evidenced struct {
	marker ledger.Hash
	blocks ranges.Ranges
}

// Evidenced returns the blocks whose entries no store owes, and whose evidence this acceptor has read back from the store. It is cheap.
func (s *Store) Evidenced() ranges.Ranges {
	listed := s.config.Status().Membership.Store(s.name)
	if e := s.evidenced.Load(); e != nil && listed != nil && e.marker == listed.Marker {
		return e.blocks
	}
	return nil
}

// evidenceChore reads that evidence back, over and over, and stores what the store lacks and another store or this node has.
type evidenceChore struct {
	store *Store
	next  ledger.Height // zero between passes
	read  ranges.Ranges
	// stored is what this node has stored, and has not found since. If the store loses every copy at once, another would not help.
	stored ranges.Ranges
}

func newEvidence(s *Store) chore { return (&evidenceChore{store: s}).step }

func (e *evidenceChore) step(ctx context.Context, w *watch) time.Duration {
	s := e.store
	all := headersOnly(w.status.Membership)
	left := all.Without(ranges.Range{Low: 0, High: max(e.next, 1) - 1})
	if len(all) == 0 {
		return choreEvery
	} else if len(left) == 0 {
		e.next = 0
		return evidencePause/2 + rand.N(evidencePause) //nolint:gosec // so that the acceptors seldom store the same
	}
	var bytes uint64
	r, err := s.marked(ctx, w.marker, func(r *Result) (err error) {
		e.next, bytes, err = s.readEvidence(ctx, left[0], r)
		return err
	})
	if err != nil {
		e.next = left[0].Low
		return disk.LeastScrubPause
	}
	e.read, e.stored = e.read.Union(r.Sound.Common(all)).Minus(r.Missing), e.stored.Minus(r.Sound)
	s.evidenced.Store(&evidenced{w.marker, e.read})
	for _, gap := range r.Missing.Minus(e.stored) {
		c := s.evidenceCopier(w.marker, gap)
		if err := c.fillEvidence(ctx, s.present(), gap); err != nil && ctx.Err() == nil {
			s.config.Logger.Warn("the evidence of blocks that are written off could not be put back in the archive", "store", s.name, "blocks", gap, "err", err)
		}
		if c.result.Wrote {
			e.stored, e.next = e.stored.Union(c.result.Sound), min(e.next, gap.Low)
		}
	}
	return max(choreEvery/4, pace.TimeFor(float64(bytes)*float64(w.acceptors), s.config.ScrubRate))
}

// readEvidence is [Store.readOne] for the evidence alone.
func (s *Store) readEvidence(ctx context.Context, blocks ranges.Range, r *Result) (next ledger.Height, bytes uint64, _ error) {
	ctx, cancel := context.WithTimeout(ctx, archive.ReadTimeout)
	defer cancel()
	p, err := s.whole.find(ctx, blocks.Low, archive.EvidenceOnly)
	switch {
	case err == nil:
		r.addSound(p.Name.Range)
		return p.Name.High + 1, p.Name.Bytes, nil
	case errors.Is(err, ErrNotLinked):
		return p.Name.High + 1, p.Name.Bytes, nil
	case !archive.Unusable(err):
		return 0, 0, err
	}
	gap, err := s.whole.gapFrom(ctx, blocks)
	if err == nil {
		r.addMissing(gap, nil)
	}
	return gap.High + 1, 0, err
}

// eachUnevidenced visits each run of the blocks of headersOnly of which the store gives no evidence.
func (s *Store) eachUnevidenced(ctx context.Context, visit func(ranges.Range) error) (err error) {
	var r Result
	for _, run := range headersOnly(s.config.Status().Membership) {
		for run.Len() > 0 {
			if run.Low, _, err = s.readEvidence(ctx, run, &r); err != nil {
				return err
			}
		}
	}
	for _, gap := range r.Missing {
		if err := visit(gap); err != nil {
			return err
		}
	}
	return nil
}

// requireNoEvidence fails if the store gives the evidence of any of some blocks.
func (s *Store) requireNoEvidence(ctx context.Context, blocks ranges.Range) (err error) {
	var r Result
	for blocks.Len() > 0 && err == nil {
		if blocks.Low, _, err = s.readEvidence(ctx, blocks, &r); len(r.Sound) > 0 {
			return fmt.Errorf("the evidence of %v: %w", r.Sound[0], archive.ErrNotCopied)
		}
	}
	return err
}

// evidenceCopier returns a copier for a gap of which only the evidence is wanted. It still takes a whole segment where it finds one.
func (s *Store) evidenceCopier(marker ledger.Hash, gap ranges.Range) *copier {
	return &copier{to: s, marker: marker, expiredBelow: ^ledger.Height(0), result: &Result{Missing: ranges.Ranges{gap}}}
}

// fillEvidence is fill without the nodes' entries, which the operators have given up.
func (c *copier) fillEvidence(ctx context.Context, sources []*Store, gap ranges.Range) error {
	for _, from := range sources {
		if err := c.fromStore(from)(ctx, gap); errors.Is(err, ErrNotTaken) {
			return err
		}
	}
	for _, rest := range c.result.Sound.Holes(gap) {
		if err := c.fromOwnEvidence(ctx, rest); err != nil {
			return err
		}
	}
	return nil
}
