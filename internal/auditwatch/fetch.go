package auditwatch

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"example.com/kestrel/audit"
	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/ranges"
	"example.com/kestrel/ledger"
)

const (
	fetchBlocks = 2 * pageBlocks
	// maxBatchBytes is several times what fetchBlocks take with a certificate each, or an archive's objects around them.
	maxBatchBytes = 64 << 20
	// maxBackoff is the base 2 logarithm of the most turns between two requests for headers that no source had.
	maxBackoff = 6
	// archiveTimeouts is how many times longer than a node an archive may take, since it has the headers in many objects.
	archiveTimeouts = 6
)

// A Source hands each the evidence of some heights, and perhaps more. It stops at each's first error.
type Source func(ctx context.Context, heights ranges.Range, each func(audit.Record) error) error

// A batch is what one source sent, by the blocks' hashes. Nothing in it has been verified.
type batch struct {
	proposals    map[ledger.Hash]*ledger.Proposal
	certificates map[ledger.Hash]*ledger.Certificate
}

func newBatch() *batch {
	return &batch{map[ledger.Hash]*ledger.Proposal{}, map[ledger.Hash]*ledger.Certificate{}}
}

func (b *batch) add(c *ledger.Commit) {
	for i := range c.Proposals {
		b.proposals[c.Proposals[i].Hash()] = &c.Proposals[i]
	}
	b.certificates[c.Certificate.Tip.Hash] = &c.Certificate
}

// parent returns a block's parent, or nil. The hash alone shows that it is committed, but blame needs its leader's signature too.
func (b *batch) parent(lineage *ledger.Lineage, child *ledger.Proposal) *ledger.Proposal {
	p := b.proposals[child.Parent]
	if p == nil || lineage.CheckLink(&p.Header, &child.Header) != nil || lineage.CheckProposal(p) != nil {
		return nil
	}
	return p
}

// ancestors returns those of a block that the batch has, lowest first.
func (b *batch) ancestors(lineage *ledger.Lineage, of *ledger.Proposal) (chain []ledger.Proposal) {
	for p := b.parent(lineage, of); p != nil; p = b.parent(lineage, p) {
		chain = append(chain, *p)
	}
	slices.Reverse(chain)
	return chain
}

// certificatesOf returns the batch's valid certificates for the blocks.
func (b *batch) certificatesOf(lineage *ledger.Lineage, blocks []ledger.Proposal) (valid []ledger.Certificate) {
	for i := range blocks {
		if c := b.certificates[blocks[i].Hash()]; c != nil && lineage.CheckCertificate(c, &blocks[i].Header) == nil {
			valid = append(valid, *c)
		}
	}
	return valid
}

// fill grows the runs, the newest first, for about as long as there is between turns. It reports whether that was too short.
func (w *Watcher) fill(ctx context.Context) (more bool) {
	for began := time.Now(); ctx.Err() == nil && w.failure() == nil && !w.hasNews(); {
		r := w.nextToFill()
		if r == nil {
			return false
		} else if time.Since(began) > w.config.Interval {
			return true
		}
		failures := r.failures
		r.failures = 0
		if !w.extend(r, newBatch()) && !w.fetchBelow(ctx, r) {
			r.failures, r.retryAt = failures+1, w.turn+1<<min(failures, maxBackoff)
		}
	}
	return false
}

func (w *Watcher) nextToFill() *run {
	for _, r := range slices.Backward(w.runs) {
		if r.low.Height > 1 && r.retryAt <= w.turn {
			return r
		}
	}
	return nil
}

// fetchBelow asks for the headers below a run until a source has some: the nodes, and then the archives.
func (w *Watcher) fetchBelow(ctx context.Context, r *run) bool {
	wanted := ranges.Range{Low: 1, High: r.low.Height - 1}
	if i := w.runFrom(r.low.Height); i > 0 {
		wanted.Low = w.runs[i-1].high.Height
	}
	wanted = wanted.Top(fetchBlocks)
	// Whoever has taken the least time goes first. That spreads the load, and a node that stalls or trickles is seldom asked.
	nodes := slices.DeleteFunc(slices.Clone(w.nodes), func(n *node) bool { return n.err != nil || n.height < wanted.High })
	slices.SortStableFunc(nodes, func(a, b *node) int { return cmp.Compare(a.spent, b.spent) })
	for _, n := range nodes {
		began := time.Now()
		got := w.fetch(ctx, n.Evidence, wanted, w.config.Timeout)
		for p := &r.low; p != nil && w.learn(ctx, n, p.Charter) == nil; {
			p = got.proposals[p.Parent]
		}
		grew := w.extend(r, got)
		n.spent += time.Since(began)
		if grew {
			return true
		} else if w.hasNews() {
			return false
		}
	}
	return slices.ContainsFunc(w.config.Archives, func(archive Source) bool {
		return w.extend(r, w.fetch(ctx, archive, wanted, archiveTimeouts*w.config.Timeout))
	})
}

// fetch returns what a source gave before it ended or failed. It keeps the valid charters among that.
func (w *Watcher) fetch(ctx context.Context, from Source, heights ranges.Range, timeout time.Duration) *batch {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	got, bytes := newBatch(), 0
	err := from(ctx, heights, func(r audit.Record) error {
		bytes += ledger.Size(&r)
		if bytes > maxBatchBytes {
			return errors.New("a source sent far more than was asked for")
		}
		if r.Commit != nil {
			got.add(r.Commit)
		} else if r.Charter != nil && w.lineage.Add(r.Charter) == nil {
			w.keepLine(r.Charter.Hash())
		}
		return nil
	})
	w.fetchErr = cmp.Or(err, w.fetchErr)
	return got
}

// withAncestors adds to a commit of another branch the headers before it, so that an audit can tell where the branches part.
func (w *Watcher) withAncestors(ctx context.Context, from *node, c *ledger.Commit) *ledger.Commit {
	got := w.fetch(ctx, from.Evidence, ranges.Range{Low: 1, High: c.Proposals[0].Height}.Top(pageBlocks), w.config.Timeout)
	return &ledger.Commit{Proposals: append(got.ancestors(w.lineage, &c.Proposals[0]), c.Proposals...), Certificate: c.Certificate}
}

// learn fetches, verifies and keeps a charter's line, unless the charter is known.
func (w *Watcher) learn(ctx context.Context, from *node, charter ledger.Hash) error {
	known := func() bool { return w.lineage.Has(ledger.Link{Hash: charter}) }
	if known() {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, w.config.Timeout) // what has come by then is not fetched again
	defer cancel()
	for after, stepsBack := w.lineage.Highest().Round, 1; !known(); {
		res, err := from.Lineage(ctx, &api.LineageRequest{Charter: charter[:], After: ledger.Marshal(&after), Whole: true})
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return err
		}
		last, err := w.addCharters(res.GetCharters())
		switch {
		case err == nil && after.Less(last):
			after = last
		case err != nil && !errors.Is(err, ledger.ErrUnknownCharter), after == ledger.Round{}:
			return cmp.Or(err, errors.New("it does not give the charters of its block"))
		default: // the line leaves ours at an earlier round
			for i := 0; i < stepsBack && after != (ledger.Round{}); i++ {
				after = w.lineage.Before(after)
			}
			stepsBack *= 2
		}
	}
	return nil
}

// learnLeftOut fetches the charters that an exhibit rests on and does not hold, since it leaves out any long stretch of them.
func (w *Watcher) learnLeftOut(ctx context.Context, from *node, exhibit []byte) {
	ctx, cancel := context.WithTimeout(ctx, w.config.Timeout)
	defer cancel()
	tried := map[ledger.Hash]bool{}
	need := func(charter ledger.Hash) {
		if !tried[charter] && ctx.Err() == nil {
			tried[charter] = true
			w.fetchErr = cmp.Or(w.learn(ctx, from, charter), w.fetchErr)
		}
	}
	_, _ = audit.ReadBundle(bytes.NewReader(exhibit), func(r audit.Record) { // the exhibit is judged afterwards
		if r.Charter != nil {
			need(r.Charter.Base.Charter)
			tried[r.Charter.Hash()] = true
		} else if r.Commit != nil && len(r.Commit.Proposals) > 0 {
			need(lastOf(r.Commit).Charter)
		}
	})
}

// addCharters verifies and keeps a page of a line, and returns the round of its last charter.
func (w *Watcher) addCharters(page [][]byte) (last ledger.Round, err error) {
	var valid []*ledger.Charter
	for _, encoded := range page {
		c := new(ledger.Charter)
		if err = ledger.Unmarshal(encoded, c); err != nil {
			break
		} else if err = w.lineage.Add(c); err != nil {
			break
		}
		valid, last = append(valid, c), c.Round
	}
	w.err = cmp.Or(w.err, w.charters.Put(valid...))
	return last, err
}

func (w *Watcher) keepLine(charter ledger.Hash) {
	w.err = cmp.Or(w.err, w.charters.Put(w.lineage.Unstored(charter, w.charters)...))
}
