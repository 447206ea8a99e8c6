package light

import (
	"context"
	"errors"
	"sort"
	"time"

	"example.com/kestrel/internal/kept"
	"example.com/kestrel/internal/pace"
	"example.com/kestrel/internal/store/chartstore"
	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/ledger"
)

// No hash joins the blocks below a gap to the run. Within an era, a rival of theirs raises the alarm, but a recovery may have kept that rival.
// So blocks of an earlier era that lie below a gap are read only once they are vetted. The others stay on the disk, and are a gap to readers.

// A vetting is the blocks below gaps that one era has kept.
type vetting struct {
	era, cuts uint64
	kept      disk.Ranges // each ends with a commit
}

// vetting returns the one that holds for a view with a witness, or nil.
func (v *View) vetting() *vetting {
	if vetted := v.node.vetted.Load(); vetted != nil && vetted.era == v.Root.Era && vetted.cuts == v.cuts {
		return vetted
	}
	return nil
}

// IsVetted reports whether a view with a witness has been vetted at least once.
func (v *View) IsVetted() bool { return v.vetting() != nil }

// readable returns the complete blocks from a height on that the view's era is known to have kept.
func (v *View) readable(s *chartstore.Store, from ledger.Height) (blocks disk.Ranges) {
	vetted := v.vetting()
	for _, r := range s.Coverage().Complete.Within(disk.Range{Low: from, High: chartstore.Top}) {
		if !v.needsVetting(s, r) {
			blocks = blocks.With(r)
		} else if vetted != nil {
			blocks = blocks.Union(vetted.kept.Within(r))
		}
	}
	return blocks
}

// readableFrom returns the readable blocks that begin with one.
func (v *View) readableFrom(s *chartstore.Store, height ledger.Height) (disk.Range, bool) {
	return v.readable(s, height).Around(height)
}

func (v *View) needsVetting(s *chartstore.Store, complete disk.Range) bool {
	if complete.High >= s.Coverage().Floor || v.Root.Era == 0 {
		return false
	}
	top := s.Header(complete.High)
	return top == nil || top.Round.Generation.Era() < v.Root.Era
}

// keepVetting vets the store after each cut and in each era, and again, ever less often, while some of it is unproved.
func (f *follower) keepVetting(ctx context.Context) {
	var last *View
	var again <-chan time.Time
	rest := pace.NewBackoff(pace.SlowestRetry, time.Hour)
	for v := f.View(); ctx.Err() == nil; v = f.View() {
		if v.Usable() && (last == nil || !v.Continues(last)) {
			if last != nil {
				rest.Reset()
			}
			last, again = v, nil
			if !f.vet(ctx, v) {
				again = time.After(rest.Next())
			}
		}
		select {
		case <-v.Moved():
		case <-time.After(pace.SlowestRetry): // a view can become usable as it is
		case <-again:
			last = nil
		case <-ctx.Done():
		}
	}
}

// vet publishes what may be read below the gaps, and reports whether all that is there has been proved.
func (f *follower) vet(ctx context.Context, v *View) (allProved bool) {
	var due disk.Ranges
	_ = v.reading(func(s *chartstore.Store) error { // a later view follows a cut
		for _, r := range s.Coverage().Complete {
			if v.needsVetting(s, r) {
				due = append(due, r)
			}
		}
		return nil
	})
	allProved = true
	result := &vetting{era: v.Root.Era, cuts: v.cuts}
	for _, r := range due {
		stands := func(height ledger.Height) bool {
			var block *ledger.Header
			_ = v.reading(func(s *chartstore.Store) error { block = s.LastOfCommit(height); return nil }) // likewise
			if block == nil {
				return false
			}
			believed, proved := f.wasKept(ctx, block)
			allProved = allProved && proved
			return believed
		}
		if !stands(r.High) {
			lost := r.Low + ledger.Height(sort.Search(r.Len(), func(i int) bool { return !stands(r.Low + ledger.Height(i)) }))
			r.High = lost - 1
		}
		if r.High >= r.Low {
			result.kept = result.kept.With(r)
		}
	}
	f.vetted.Store(result)
	return allProved
}

// wasKept asks the sources for a descent from the latest era to a block. The log may have dropped the headers for one.
// The block is then believed if no source has a rival, and the lineage has each later recovery, and none of those knew of a fork.
func (f *follower) wasKept(ctx context.Context, block *ledger.Header) (believed, proved bool) {
	if f.Lineage.Overrider(block) != nil {
		return false, false
	}
	believed = true
	for era := f.Lineage.Latest(); believed && era > block.Round.Generation.Era(); {
		r := f.Lineage.Recovery(era)
		believed = r != nil && len(r.Proof) == 0
		if believed {
			era = r.Base.Round.Generation.Era()
		}
	}
	for _, source := range f.sources() {
		asking, cancel := context.WithTimeout(ctx, mostSilence)
		err := f.cluster.ProveKept(asking, source, block)
		cancel()
		if err == nil {
			return true, true
		} else if _, rival := errors.AsType[*kept.ExhibitError](err); rival {
			believed = false
		}
	}
	return believed && ctx.Err() == nil, false
}
