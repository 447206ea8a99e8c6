package chartstore

import (
	"cmp"
	"errors"
	"io/fs"
	"syscall"

	"github.com/cockroachdb/pebble/v2"

	"example.com/kestrel/internal/owed"
	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/ledger"
)

// The earlier blocks of a light node's store are those at or below the base of its run. They are what it had as a scoped replica, or
// before a gap, and some may be the last copy of what the log has discarded. [Coverage.Complete] says which can be read.
// Their records are a run's, but their tallies are of no use, so no list is made of them.

// IsDamage reports whether a store that has failed is of no more use. What the system has refused may work later, as when a disk is full.
func IsDamage(failure error) bool {
	_, refused := errors.AsType[syscall.Errno](failure)
	return (!refused || errors.Is(failure, fs.ErrNotExist)) && !errors.Is(failure, ErrNotSetAside)
}

// settled returns the highest block that is complete, or else the base.
func (v *Coverage) settled() ledger.Height {
	if len(v.Complete) == 0 {
		return v.Floor
	}
	return max(v.Floor, v.Complete[len(v.Complete)-1].High)
}

// positionsAt lists a block's entries.
func (r *reader) positionsAt(height ledger.Height) (positions owed.Positions) {
	for found := r.records.SeekGE(keyOf(height, 0, headerRecord)); found; found = r.records.Next() {
		if at, position, kind := r.at(); at != height {
			break
		} else if kind == entryRecord {
			positions = append(positions, position)
		}
	}
	return positions
}

// Import adds a page of a scoped replica's own, and says whether that has every owed entry. [Store.EndImport] must follow the last.
func (s *Store) Import(log ledger.Hash, p *Page, complete bool) error {
	s.writing.Lock()
	defer s.writing.Unlock()
	c, out := s.edit(), recordWriter{batch: s.db.NewBatch()}
	receipts, last := p.Receipts, p.Last()
	for i := range p.Commit.Proposals[:p.Blocks] {
		block := &p.Commit.Proposals[i]
		out.set(keyOf(block.Height, 0, headerRecord), ledger.Append(out.value[:0], &block.Header))
		out.addBase(block.Height, block.Signature, owed.Chain{})
		receipts = receipts[len(out.addEntries(&block.Header, receipts)):]
	}
	out.set(keyOf(last.Height, 0, commitRecord), ledger.Marshal(&ledger.Commit{Proposals: p.Commit.Proposals[p.Blocks-1:], Certificate: p.Commit.Certificate}))
	if complete {
		c.Complete = c.Complete.With(disk.Range{Low: p.Commit.Proposals[0].Height, High: last.Height})
	}
	c.Log = log
	if last.Height > c.Tip.Height {
		c.Tip = *last
	}
	s.top = max(s.top, last.Height)
	_ = s.check(out.err) // save then refuses
	return s.save(c, out.batch)
}

// EndImport makes the last complete block the base of a run. It returns once the store is on the disk.
func (s *Store) EndImport() error {
	tip := new(ledger.Header)
	if complete := s.Coverage().Complete; len(complete) > 0 {
		tip = s.Header(complete[len(complete)-1].High)
		if tip == nil {
			return s.cause(errMalformed)
		}
	}
	err := s.feed(func(c *Coverage, batch *pebble.Batch) error {
		c.Floor, c.Shed, c.Whole = tip.Height, disk.Range{}, nil
		return cmp.Or(batch.Delete(keyOf(tip.Height, 0, witnessRecord), nil), c.cutAbove(tip, batch))
	})
	select {
	case <-s.Flush():
	case <-s.db.Failed.Done():
	}
	return s.cause(err)
}

// Settle cuts the store back to its last complete block, or to its base. That must be no higher than a height, and must have a commit
// whose last block stands. If that takes all of the run, the new tip is the base of the next.
func (s *Store) Settle(highest ledger.Height, stands func(*ledger.Header) bool) error {
	c := s.Coverage()
	tip := new(ledger.Header)
	var kept ledger.Height // a block below a gap may be of another branch than a base that stands
	if base := s.Header(c.Floor); base != nil && stands(base) {
		kept = c.Floor
	}
	top, _ := s.Last(func(h *ledger.Header) (bool, error) { // a failure shows below
		return h.Height <= min(highest, c.settled()) && (h.Height <= kept || stands(h)), nil
	})
	heights := c.Complete.Union(disk.Ranges{{Low: c.Floor, High: c.Floor}}).Within(disk.Range{Low: 1, High: top})
	s.read(func(r *reader) error {
		for i := len(heights) - 1; i >= 0; i-- {
			for height := heights[i].High; height >= heights[i].Low; height-- {
				commit, err := r.commitAt(height)
				if err != nil {
					return err
				} else if commit != nil && stands(&commit.Proposals[len(commit.Proposals)-1].Header) {
					tip = &commit.Proposals[0].Header
					return nil
				}
			}
		}
		return nil
	})
	if err := s.cause(nil); err != nil {
		return err
	} else if err := s.setAside(tip.Height); err != nil {
		return err
	}
	return s.feed(func(c *Coverage, batch *pebble.Batch) (err error) {
		if tip.Height < c.Floor { // an earlier run's
			err = batch.Delete(keyOf(tip.Height, 0, witnessRecord), nil)
		}
		c.Floor = min(c.Floor, tip.Height)
		return cmp.Or(err, c.cutAbove(tip, batch))
	})
}

// commitAt returns the commit that begins with a block, or nil.
func (r *reader) commitAt(height ledger.Height) (commit *ledger.Commit, _ error) {
	if value := r.seek(keyOf(height, 0, commitRecord)); value != nil {
		commit = new(ledger.Commit)
		if ledger.Unmarshal(value, commit) != nil || len(commit.Proposals) == 0 {
			return nil, errMalformed
		}
	}
	return commit, nil
}

// TipCommit returns that of the tip, or nil unless the tip is complete or is the base.
func (s *Store) TipCommit() (commit *ledger.Commit) {
	if c := s.Coverage(); c.Tip.Height == c.settled() {
		s.read(func(r *reader) (err error) {
			commit, err = r.commitAt(c.Tip.Height)
			return err
		})
	}
	return commit
}

// SetTally gives the hospital's chain to a base that is the tip.
func (s *Store) SetTally(chain owed.Chain) error {
	var base fedBlock
	tip := s.Coverage().Tip.Height
	if !s.read(func(r *reader) (err error) {
		base, err = r.fed(tip)
		return err
	}) {
		return s.cause(nil)
	}
	return s.feed(func(_ *Coverage, batch *pebble.Batch) error {
		out := recordWriter{batch: batch}
		out.addBase(tip, base.signature, chain)
		return out.err
	})
}

// AddWitness writes the witness of a block of the run that ended a write, unless the store has since dropped that block.
func (s *Store) AddWitness(w *owed.Witness) error {
	return s.feed(func(c *Coverage, batch *pebble.Batch) error {
		out := recordWriter{batch: batch}
		if c.Floor <= w.Root.Height && w.Root.Height <= c.Tip.Height {
			out.addWitness(c, w)
		}
		return out.err
	})
}

// LastOfCommit returns the last block of the commit that covers a complete block, or nil.
// The blocks that one commit covers all have the same, so the highest block whose answer passes a test has a commit.
func (s *Store) LastOfCommit(height ledger.Height) (last *ledger.Header) {
	complete, found := s.Coverage().Complete.Around(height)
	s.read(func(r *reader) error {
		for ; found && height <= complete.High; height++ {
			if commit, err := r.commitAt(height); err != nil {
				return err
			} else if commit != nil {
				last = &commit.Proposals[len(commit.Proposals)-1].Header
				break
			}
		}
		return nil
	})
	return last
}
