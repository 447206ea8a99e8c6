package server

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/chart"
	"example.com/kestrel/internal/consensus/paxos"
	"example.com/kestrel/internal/index"
	"example.com/kestrel/internal/pack"
	"example.com/kestrel/ledger"
)

// A lookup gives a key's whole chart, or nothing. The node reads the chart from its own table of links, so the caller need not know
// the other keys' names, which a discard may have taken.

var errHalfAChart = invalid("the key is linked to others, so its own entries are only part of the patient's chart: " +
	"look it up with a program that follows links, or set links in the request")

// A chartLookup is a request, with the chart of its key.
type chartLookup struct {
	*api.LookupRequest
	chart chart.Chart
	keyAt map[ledger.Position]pack.KeyHash // of each hit
	era   uint64                           // of the log that the hits are in

	keptBytes int           // of the answer, that came from the node's charts
	hasPlace  bool          // among the lookups that read blocks which have left this disk
	lacked    ledger.Height // the block at which reading failed
}

// chartOf waits until this node has every link before a mark of its era.
func (s *lookupServer) chartOf(ctx context.Context, req *api.LookupRequest, until ledger.Mark) (*chartLookup, error) {
	if req.Links {
		until.Position = max(until.Position, ledger.Position(req.ChartAt))
	}
	knows := func(status *paxos.Status) bool {
		end := markAfter(&status.Committed)
		return end.Era == until.Era && end.Position >= until.Position
	}
	status := s.node.Status()
	if !knows(status) {
		var err error
		if status, err = s.await(ctx, knows); err != nil {
			return nil, fmt.Errorf("%w: this node has yet to reach %v", index.ErrNotReady, until)
		}
	}
	l := &chartLookup{LookupRequest: req, chart: chart.Of(status.Links, pack.HashKey(req.Key), until.Position), keyAt: map[ledger.Position]pack.KeyHash{}, era: until.Era}
	factsOf(ctx).keys = l.chart.Keys
	return l, nil
}

// checkLinks refuses a linked key to a caller that does not follow links. What a scoped key learns here of a stranger is counted, and recorded.
func (s *lookupServer) checkLinks(ctx context.Context, l *chartLookup) error {
	if len(l.chart.Pairs) == 0 {
		return nil
	}
	stranger := s.chargeChart(ctx, l.LookupRequest)
	if l.Links || !l.chart.Linked() {
		return nil
	}
	factsOf(ctx).refused.Store(stranger)
	return errHalfAChart
}

// findInChart is [Index.Find] for all the keys of a chart. It seeks them at once, since each may need the archive.
func (s *lookupServer) findInChart(ctx context.Context, l *chartLookup, from ledger.Position, until ledger.Mark, limit int,
) (hits []index.Hit, completeFrom ledger.Position, _ error) {
	keys := l.chart.Keys
	found, reach, failures := make([][]index.Hit, len(keys)), make([]ledger.Position, len(keys)), make([]error, len(keys))
	find := func(i int) { found[i], reach[i], failures[i] = s.index.Find(ctx, keys[i], from, until, limit) }
	var finding sync.WaitGroup
	for i := 1; i < len(keys); i++ {
		finding.Go(func() { find(i) })
	}
	find(0)
	finding.Wait()
	completeFrom = slices.Max(reach)
	if err := cmp.Or(failures...); err != nil {
		return nil, 0, err
	} else if slices.Min(reach) < completeFrom { // the limit may have been spent on hits from before that
		return s.findInChart(ctx, l, completeFrom, until, limit)
	}
	for i, key := range keys {
		for _, hit := range found[i] {
			l.keyAt[hit.Position] = key
		}
	}
	hits = slices.Concat(found...)
	slices.SortFunc(hits, func(a, b index.Hit) int { return cmp.Compare(a.Position, b.Position) })
	return hits[:min(len(hits), limit)], completeFrom, nil
}

// filter picks the entries that the lookup is for.
func (l *chartLookup) filter() filter {
	if l.chart.Linked() {
		return newChartFilter(l.Origin, l.chart.Keys)
	}
	return newFilter(l.Origin, l.Key)
}

// wire returns the chart as an answer gives it.
func (l *chartLookup) wire() *api.Chart {
	if !l.Links || len(l.chart.Pairs) == 0 {
		return nil
	}
	c := &api.Chart{Changed: uint64(l.chart.Changed())}
	for i := 0; l.chart.Linked() && i < len(l.chart.Keys); i++ {
		c.Keys = append(c.Keys, l.chart.Keys[i][:])
	}
	for _, pair := range l.chart.Pairs {
		c.Links = append(c.Links, &api.ChartLink{Old: pair.Keys[0][:], Survivor: pair.Keys[1][:], Position: uint64(pair.Position), Undone: pair.Undo})
	}
	return c
}

// chartKeys returns the keys that an answer is of, which may be another node's. The named key is always among them.
func chartKeys(req *api.LookupRequest, res *api.LookupResponse) []pack.KeyHash {
	keys := []pack.KeyHash{pack.HashKey(req.Key)}
	for _, key := range res.GetChart().GetKeys() {
		if len(key) == len(keys[0]) && len(keys) < ledger.MaxChartKeys && !slices.Contains(keys, pack.KeyHash(key)) {
			keys = append(keys, pack.KeyHash(key))
		}
	}
	return keys
}

// chartMark returns the mark that an answer gives. Only a linked key's has a flag, so other keys' marks suit every release.
func chartMark(until ledger.Mark, c *api.Chart) string {
	if len(c.GetKeys()) > 0 {
		return until.With(ledger.WholeChart).String()
	}
	return until.Plain().String()
}

// checkSameChart refuses the later pages of a chart whose earlier pages the caller may hold for other keys. Whoever verifies selections judges for itself.
func checkSameChart(req *api.LookupRequest, res *api.LookupResponse) error {
	changed := res.GetChart().GetChanged()
	if req.From == 0 || changed <= req.From || changed == req.ChartChanged || req.Selections {
		return nil
	}
	return wireFailure(&api.Failure{
		Reason: api.Reason_REASON_ABANDONED, FirstPosition: changed,
		Message: fmt.Sprintf("a link or an undo has changed the chart since position %d: begin the lookup again, and send each page's "+
			"chart.changed as the next one's chart_changed. If you hold no earlier page, set that to %d", req.From, changed),
	})
}
