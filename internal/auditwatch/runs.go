package auditwatch

import (
	"context"
	"path/filepath"
	"slices"
	"sort"

	"example.com/kestrel/audit"
	"example.com/kestrel/ledger"
)

// A run is committed blocks in the copy that parent hashes join. Each new head begins one, which grows downwards
// until it meets the run below. So two heads are of one history exactly when they end up in one run.
type run struct {
	low, high ledger.Proposal

	failures int // how often in a row no source had the block below
	retryAt  int // the turn at which to ask again
}

func readRuns(dir string) (runs []*run, _ error) {
	records, _, err := readBundle(filepath.Join(dir, runsFile)) // a lost run is found again in the pages
	for _, r := range records {
		if r.Commit != nil && len(r.Commit.Proposals) == 2 {
			runs = append(runs, &run{low: r.Commit.Proposals[0], high: r.Commit.Proposals[1]})
		}
	}
	return runs, err
}

func encodeRuns(runs []*run) (bundle []byte) {
	for _, r := range runs {
		bundle = audit.AppendRecord(bundle, audit.Record{Commit: &ledger.Commit{Proposals: []ledger.Proposal{r.low, r.high}}})
	}
	return bundle
}

func eraOf(p *ledger.Proposal) uint64 { return p.Round.Generation.Era() }

func lastOf(c *ledger.Commit) *ledger.Proposal { return &c.Proposals[len(c.Proposals)-1] }

// runFrom returns the index of the lowest run that reaches a height, or len(w.runs).
func (w *Watcher) runFrom(h ledger.Height) int {
	return sort.Search(len(w.runs), func(i int) bool { return w.runs[i].high.Height >= h })
}

// insert adds a node's verified commit to the copy. If that cannot be, it raises an alarm and reports false.
func (w *Watcher) insert(ctx context.Context, from *node, commit *ledger.Commit) bool {
	head := lastOf(commit)
	if ours := w.conflict(head); ours != nil {
		w.raise(ours, w.withAncestors(ctx, from, commit))
		return false
	}
	i := w.runFrom(head.Height)
	inRun := i < len(w.runs) && w.runs[i].low.Height <= head.Height
	if held := w.pages.at(head.Height); held == nil || held.Header != head.Header {
		w.pages.put([]ledger.Proposal{*head}, []ledger.Certificate{commit.Certificate})
		if inRun { // the disk has lost some of the run, so it must be walked again
			w.runs[i].low = w.runs[i].high
			inRun = w.runs[i].high.Height == head.Height
		}
	}
	if !inRun {
		w.runs = slices.Insert(w.runs, i, &run{low: *head, high: *head})
		shown := newBatch()
		shown.add(commit)
		w.extend(w.runs[i], shown)
	}
	return true
}

// conflict returns a block of the copy that cannot be in one log with a committed one, or nil if none is known yet.
func (w *Watcher) conflict(head *ledger.Proposal) *ledger.Proposal {
	if held := w.pages.at(head.Height); held != nil && held.Header != head.Header && w.lineage.Overrider(&held.Header) == nil {
		return held
	}
	if w.lineage.Overrider(&head.Header) != nil {
		return head // the recovery itself is the other side
	}
	i := w.runFrom(head.Height)
	for _, r := range w.runs[max(i, 1)-1 : min(i+1, len(w.runs))] {
		if w.lineage.Diverge(&r.high.Header, &head.Header) {
			return &r.high
		}
	}
	return nil
}

// extend grows a run downwards, by at most fetchBlocks, with what the pages and a batch hold. It reports whether the run grew.
func (w *Watcher) extend(r *run, from *batch) (grew bool) {
	var fresh []ledger.Proposal // highest first
	var ours, rival *ledger.Proposal
	for range fetchBlocks {
		parent, held := w.parent(&r.low, from)
		if parent == nil {
			break
		}
		below := w.runFrom(parent.Height)
		meets := w.runs[below] != r
		if meets {
			held = new(w.runs[below].high)
		}
		if held != nil && held.Header != parent.Header {
			if ours == nil {
				ours, rival = held, parent
			}
			if !w.overrides(r, held) {
				break
			} else if meets {
				w.cut(below, parent.Height-1)
			}
			held, meets = nil, false
		}
		r.low, grew = *parent, true
		if held == nil {
			fresh = append(fresh, *parent)
		}
		if meets {
			r.low, r.failures, r.retryAt = w.runs[below].low, w.runs[below].failures, w.runs[below].retryAt
			w.runs = slices.Delete(w.runs, below, below+1)
			break
		}
	}
	slices.Reverse(fresh)
	w.pages.put(fresh, from.certificatesOf(w.lineage, fresh))
	if ours != nil {
		w.raise(ours, &ledger.Commit{Proposals: append(from.ancestors(w.lineage, rival), *rival)})
	}
	return grew
}

// parent returns a committed block's parent, if the pages or the batch have it, and what the pages hold at that height.
func (w *Watcher) parent(child *ledger.Proposal, from *batch) (parent, held *ledger.Proposal) {
	if child.Height == 1 {
		return nil, nil
	}
	held = w.pages.at(child.Height - 1)
	if held != nil && w.lineage.CheckLink(&held.Header, &child.Header) == nil {
		return held, held
	}
	return from.parent(w.lineage, child), held
}

// overrides reports whether a run is of the branch that the latest recovery kept, and a block that differs from it is of an earlier era.
func (w *Watcher) overrides(r *run, block *ledger.Proposal) bool {
	return eraOf(&r.high) == w.lineage.Latest() && eraOf(block) < w.lineage.Latest()
}

// cut makes a run end at a lower height. The blocks above stay in the pages, as evidence.
func (w *Watcher) cut(i int, to ledger.Height) {
	if high := w.pages.at(to); high != nil && to >= w.runs[i].low.Height {
		w.runs[i].high = *high
	} else {
		w.runs = slices.Delete(w.runs, i, i+1)
	}
}

// cutOverridden takes out of the runs what a recovery is known to have given up, and returns the highest such block, or nil.
func (w *Watcher) cutOverridden() (highest *ledger.Proposal) {
	for i := len(w.runs) - 1; i >= 0; i = min(i, len(w.runs)-1) {
		high := w.runs[i].high
		recovery := w.lineage.Overrider(&high.Header)
		if recovery == nil {
			i--
			continue
		}
		if highest == nil {
			highest = &high
		}
		w.cut(i, min(high.Height-1, recovery.Base.Height))
	}
	return highest
}
