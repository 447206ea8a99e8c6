package history

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/follow"
	"example.com/kestrel/internal/store/blockstore"
	"example.com/kestrel/ledger"
)

// If the archive loses a segment whose evidence no node has, no node can ever fill its evidence past that gap, since each
// block is named by the one above. Once the operators have written the gap off, the archive stands in for what is below it.

// forgoneRetry is how often a node looks again for evidence that it does without.
const forgoneRetry = 10 * time.Second

// givenUp reports whether the top of a hole in the evidence is written off, and has been looked for in vain.
// A leaver that has never answered may have the last headers that lead to the blocks below the gap, and must not be released.
func (h *History) givenUp(hole blockstore.Range) bool {
	vain := h.soughtInVain.Load()
	if vain == nil {
		return false
	}
	s, sought := (*vain)[hole.High]
	return sought && hole.High < h.keepFrom() && !slices.ContainsFunc(s.unheard, h.awaitedLeaver)
}

// forgoes reports whether a hole has been given up, and what is not written off of it is in the archive. It is cheap.
func (h *History) forgoes(hole blockstore.Range) bool {
	if !h.givenUp(hole) {
		return false
	}
	rest := h.declaredLost().Holes(hole)
	archived := h.cutOffKnown.Load() && h.storesHaveAll()
	return len(rest) == 0 || archived && rest[0].Low >= h.config.Status().Membership.ArchivedFrom
}

// storesHaveAll reports whether each block that the log has left to its stores is in one, as far as this node knows.
func (h *History) storesHaveAll() bool {
	return h.config.Archiver != nil && !h.config.Discard && len(h.doubted()) == 0
}

// excused reports whether a hole is no fault of this node. Only acceptors watch the archive, and only they are counted on.
func (h *History) excused(hole blockstore.Range) bool {
	self := h.self()
	return h.forgoes(hole) || h.givenUp(hole) && self != nil && !self.Acceptor
}

// A search is the failures, in a row, to find the top of one hole on any peer or in the archive.
type search struct {
	first, last time.Time
	unheard     []ledger.Key // the peers that were silent every time
}

// proveOrForgo is prove, except that it is no failure to lack what the node does without.
func (b *backfill) proveOrForgo(ctx context.Context, hole blockstore.Range) (filled bool, err error) {
	s, sought := b.searches[hole.High]
	if b.excused(hole) && time.Since(s.last) < forgoneRetry {
		return false, nil
	}
	err = b.prove(ctx, hole)
	var unheard []ledger.Key
	if silent, ok := errors.AsType[*silentError](err); ok {
		unheard = slices.DeleteFunc(slices.Clone(silent.peers), func(peer ledger.Key) bool { return sought && !slices.Contains(s.unheard, peer) })
	}
	s.unheard = unheard
	if !sought {
		s.first = time.Now()
	}
	s.last = time.Now()
	proven := b.store.Inventory().Proven
	maps.DeleteFunc(b.searches, func(top ledger.Height, _ search) bool {
		return top == hole.High || proven.Has(top) || top < b.evidenceFrom()
	})
	if (archive.Lacks(err) || (b.scoped() || !b.config.Status().Membership.HasArchive()) && b.noCopy(err)) && b.declaredLost().Has(hole.High) {
		b.searches[hole.High] = s
	}
	vain := map[ledger.Height]search{}
	for top, s := range b.searches {
		if s.last.Sub(s.first) >= follow.StuckAfter { // the peers may only have been busy
			vain[top] = s
		}
	}
	b.soughtInVain.Store(&vain)
	if b.excused(hole) {
		return false, nil
	}
	return err == nil, err
}

// findCutOff reports the blocks that are not written off, and that no hash leads to because some that are have lost their headers.
func (h *History) findCutOff(ctx context.Context) time.Duration {
	ctx = withFreshMemory(ctx) // the peer that gave this node a header may be gone
	lost := h.declaredLost()
	// While the archive lacks more, the search could name sound blocks that lie between two gaps.
	sound := h.storesHaveAll()
	gapped := false
	var settings []string
	for _, hole := range h.store.Inventory().Proven.Holes(blockstore.Range{Low: h.evidenceFrom(), High: h.keepFrom() - 1}) {
		if !sound || !lost.Has(hole.High) || !h.givenUp(hole) { // until then a leaver may yet give the headers
			continue
		}
		gapped = true
		for _, below := range lost.Holes(hole) {
			run, err := h.cutOff(ctx, below)
			if err != nil {
				return h.unhurried(follow.SlowPoll) // nothing has been learnt
			} else if run.Len() > 0 {
				settings = append(settings, archive.LostSetting(run, h.config.Lineage.Latest()))
			}
		}
	}
	var err error
	if len(settings) > 0 {
		err = fmt.Errorf("a gap cuts off earlier blocks, which cannot be read from the log; if no backup can mend it, write them off too, with %s",
			strings.Join(settings, "&"))
	}
	h.report(unreachable, err)
	h.cutsOff.Store(err != nil)
	h.cutOffKnown.Store(gapped)
	if gapped {
		return forgoneRetry
	}
	return h.unhurried(follow.SlowPoll)
}

// CutsOff reports whether a gap that is written off keeps earlier blocks, which are not, from being read. It is cheap.
func (h *History) CutsOff() bool { return h.cutsOff.Load() }

// cutOff returns the top of some archived blocks, as far down as they cannot be linked for lack of headers.
func (h *History) cutOff(ctx context.Context, heights blockstore.Range) (blockstore.Range, error) {
	linked, cut := heights.Low-1, heights.High+1
	for probe := heights.High; linked+1 < cut; probe = linked + (cut-linked)/2 {
		switch _, err := h.readArchive(ctx, probe, 1, nil); {
		case errors.Is(err, errHeadersLost):
			cut = probe
		case err == nil, archive.Lacks(err): // the archiver reports what is lost
			linked = probe
		default:
			return blockstore.Range{}, err
		}
	}
	return blockstore.Range{Low: cut, High: heights.High}, nil
}
