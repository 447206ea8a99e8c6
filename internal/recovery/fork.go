package recovery

import (
	"context"
	"fmt"
	"slices"
	"time"

	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/store/blockstore"
	"example.com/kestrel/ledger"
)

// unprovedFork stands in a recovery for a proof that is missing or too long. With nothing there, readers take it that the
// log had one branch, and that all below the base's end is kept. To refuse instead would stop the log for good if no one can be blamed.
const unprovedFork = "fork"

// Unmended leaves out the proofs of eras before the base's. A node keeps those for good, but a recovery has dealt with their forks.
func (d *Draft) Unmended(v ledger.Verdict) ledger.Verdict {
	return slices.DeleteFunc(slices.Clone(v), func(p *ledger.Proof) bool { return p.Era() < d.Base().Round.Generation.Era() })
}

// proofToCarry returns what the recovery says of a fork, which is nothing if none is known since the last recovery.
func (d *Draft) proofToCarry(v ledger.Verdict) (carried []byte) {
	v = d.Unmended(v)
	for _, proof := range v {
		if carried == nil && ledger.Size(proof) <= maxProofBytes || proof.Offence.Lie() {
			carried = ledger.Marshal(proof)
		}
	}
	if carried == nil && (d.Forked || len(v) > 0) {
		return []byte(unprovedFork)
	}
	return carried
}

// showFork reports whether the survivors show a second branch, or that a fork has halted a node in the base's era.
func (s *Survivors) showFork(ctx context.Context, base *ledger.Header) (bool, error) {
	for _, dir := range s.dirs {
		if halted, err := s.wasHaltedByFork(dir, base.Round.Generation.Era()); halted {
			return true, err
		}
	}
	if s.archive != nil {
		if err := s.seekRival(ctx); err != nil {
			return false, fmt.Errorf("the archive: %w", err)
		}
	}
	if s.Rival != nil || s.passedOver.Load() || s.unsearched > 0 {
		return true, nil
	}
	if dropped, err := s.wasDropped(ctx, base); dropped || err != nil {
		return dropped, err
	}
	return s.apart(ctx, &s.Top)
}

// wasDropped reports whether the archive has the charter of a later round that went on without a block. The acceptors archive a charter
// before any segment of its round, so nothing else may show that the archive ends on a block which a corrupt leader dropped.
func (s *Survivors) wasDropped(ctx context.Context, block *ledger.Header) (bool, error) {
	if s.archive == nil {
		return false, nil
	}
	later, err := s.archive.place.ChartersAfter(ctx, block.Round)
	if err != nil {
		return false, fmt.Errorf("the archive: %w", err)
	}
	lineage := s.lineage.Branch()
	learn(lineage, slices.Clone(later))
	return slices.ContainsFunc(later, func(c *ledger.Charter) bool {
		return lineage.Has(c.Link()) && (c.Base.Height < block.Height || lineage.Diverge(&c.Base.Header, block))
	}), nil
}

// A Search says how an archive is searched for a second branch. The zero value searches all of it.
type Search struct {
	For  time.Duration            // if it is not 0 and runs out, the recovery says that the log may have forked
	Slow func(left ledger.Height) // is told once a minute how many blocks are left; it may be nil
}

// seekRival has the archive's reader judge each segment that overlaps another, since a read stops at the first that is sound.
// A rival sets passedOver. Like the search for gaps, it takes the newest blocks first, and notes those that it has no time to list.
func (s *Survivors) seekRival(ctx context.Context) error {
	rest := blockstore.Range{Low: 1, High: max(s.Top.Height, s.last.Height)}
	began, told := time.Now(), time.Now()
	for rest.Len() > 0 && (s.Search.For == 0 || time.Since(began) < s.Search.For) {
		if s.Search.Slow != nil && time.Since(told) > listFor {
			s.Search.Slow(rest.High)
			told = time.Now()
		}
		heights := rest.Top(listBlocks)
		names, err := s.archive.reader.Contested(ctx, heights)
		if err != nil {
			return err
		}
		for _, name := range names {
			_, err := s.archive.reader.Get(ctx, name, archive.EvidenceOnly)
			if s.passedOver.Load() {
				return nil
			} else if err != nil && !archive.Unusable(err) {
				return err
			}
		}
		rest.High = heights.Low - 1
	}
	s.unsearched = rest.High
	return nil
}
