package light

import (
	"context"
	"errors"
	"slices"
	"testing"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/kept"
	"example.com/kestrel/ledger"
)

func (r *rig) ProveKept(_ context.Context, _ api.LogClient, block *ledger.Header) error {
	b := r.sources[0].branch.Load()
	if b == nil || r.unproved.Load() {
		return errors.New("it lacks the headers")
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if int(block.Height) > len(b.log.Blocks) || b.log.Blocks[block.Height-1].Header != *block {
		return new(kept.ExhibitError)
	}
	return nil
}

// restore begins an era at the end of a branch, with one block.
func (r *rig) restore(b *branch, proof *ledger.Proof) (*branch, *ledger.Header) {
	r.serve(nil)
	b = b.fork()
	group := b.log.Group(0, 1, 2)
	charter := b.log.ByRecovery(proof, group[0], group, group)
	b.log.Open(charter)
	if err := r.node.Lineage.Add(charter); err != nil {
		r.Fatal(err)
	}
	b = b.fork()
	return b, b.add(theirs, "bob", false)
}

// skipTo leaves a gap up to the last block of a branch.
func (r *rig) skipTo(b *branch, last *ledger.Header) {
	for i := range r.sources {
		r.sources[i].skips.Store(true)
	}
	r.serve(b)
	r.awaitBlock(last)
	for i := range r.sources {
		r.sources[i].skips.Store(false)
	}
}

// keysFrom returns those of the entries that a reader is given from a position on, up to a gap.
func (r *rig) keysFrom(position ledger.Position) (keys []string) {
	v := r.node.View()
	for height, err := v.Locate(position); err == nil && height <= v.Root.Height; {
		page, _, err := v.Read(height, position, 1<<62, 1)
		if err != nil {
			break
		}
		for i := range page.Receipts {
			keys = append(keys, page.Receipts[i].Entry.Key)
		}
		height = page.Last().Height + 1
	}
	return keys
}

// awaitKeys fails at once if a reader is given an entry that was given up.
func (r *rig) awaitKeys(want ...string) {
	r.Helper()
	r.await("the kept entries", func() bool {
		keys := r.keysFrom(0)
		if slices.Contains(keys, "given up") {
			r.Fatalf("a reader is given %q", keys)
		}
		return slices.Equal(keys, want)
	})
}

// forkInOneRound leaves the store with two blocks of the log, and one of a shorter branch. It returns the longer.
func (r *rig) forkInOneRound() (*branch, *ledger.Header) {
	r.awaitBlock(r.add(ours, "ann", true))
	r.awaitBlock(r.add(theirs, "ann", true))
	longer := r.fork()
	r.awaitBlock(r.add(ours, "given up", true))
	r.serve(nil)
	longer.add(theirs, "bob", false)
	longer.add(theirs, "bob", false) // so that the last names no block at the height of the fork
	return longer, longer.add(theirs, "bob", false)
}

func TestNoBlockOfABranchThatWasGivenUpIsReadBelowAGap(t *testing.T) {
	for _, gap := range []string{"before the restore", "after the restore"} {
		t.Run(gap, func(t *testing.T) {
			r := newRig(t)
			longer, last := r.forkInOneRound()
			if gap == "before the restore" {
				r.skipTo(longer, last)
			}
			restored, last := r.restore(longer, nil)
			if gap == "after the restore" {
				r.skipTo(restored, last)
			}
			r.serve(restored)
			r.awaitBlock(last)
			r.awaitKeys("ann", "ann")

			r.stop()
			r.start()
			r.awaitBlock(restored.add(theirs, "ann", true))
			r.awaitKeys("ann", "ann")
			r.wantStore(restored, last.End())
		})
	}
}

func TestBlocksBelowAGapThatNothingProvesAreReadUnlessTheLogHasForked(t *testing.T) {
	t.Run("no fork", func(t *testing.T) {
		r := newRig(t)
		r.unproved.Store(true)
		r.awaitBlock(r.add(ours, "ann", true))
		r.skipTo(r.restore(r.branch, nil))
		r.awaitKeys("ann")
	})
	t.Run("a fork", func(t *testing.T) {
		r := newRig(t)
		r.unproved.Store(true)
		longer, _ := r.forkInOneRound()
		one, other := r.log.Head(), longer.log.Blocks[len(r.log.Blocks)-1].Proposal
		r.skipTo(r.restore(longer, ledger.ProveLie(r.log.Nodes[0].Enrolment, new(one.Statement()), new(other.Statement()))))
		r.await("the vetting", func() bool { v := r.node.vetted.Load(); return v != nil && v.era == 1 })
		r.awaitKeys()
		r.unproved.Store(false) // nothing has been deleted
		r.awaitKeys("ann", "ann")
	})
}

// The sources have discarded the blocks before the fork.
func TestAForkAtTheTipCostsNoEarlierBlock(t *testing.T) {
	r := newRig(t)
	longer, _ := r.forkInOneRound()
	restored, last := r.restore(longer, nil)
	for i := range r.sources {
		r.sources[i].lacks.Store(2)
	}
	r.serve(restored)
	r.awaitBlock(last)
	r.awaitKeys("ann", "ann")
}

// The lineage itself shows that the block below the gap is given up, since the recovery's base names its rival.
func TestARivalBelowAGapCostsNoLaterBlock(t *testing.T) {
	r := newRig(t)
	longer := r.fork() // at block 1, so that a binary search of the store meets the rival first
	rival := r.add(ours, "given up", true)
	r.awaitBlock(rival)
	r.serve(nil)
	longer.add(theirs, "bob", false)
	base := longer.add(theirs, "bob", false)
	r.skipTo(longer, base)
	if r.restore(longer, nil); r.node.Lineage.Overrider(rival) == nil {
		t.Fatal("the lineage does not show it")
	}
	r.stop()
	r.start()
	r.awaitBlock(base)
}
