package server

import (
	"context"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/light"
	"example.com/kestrel/internal/pack"
	"example.com/kestrel/ledger"
)

// maxMarksAsked bounds the marks that are before the acceptors at once. It is under the calls that they allow one key.
const maxMarksAsked = 16

// A markJudge is a light node's [packer.Judge]. It judges an old mark from a settled chart, and otherwise on the word of most acceptors.
// That is a lookup in the node's own name, so it is limited and recorded like any other. With no verdict it leaves the mark as it is.
type markJudge struct {
	*host
	commits   *commitKeeper
	freshness *freshness
	recent    ledger.Position
	asking    *semaphore.Weighted
	caughtUp  atomic.Bool // it has had a fresh block since the node started; the feed and the packer bring later ones
}

// end returns the furthest that the log is known to have got.
func (j *markJudge) end() (end ledger.Mark, known bool) {
	highest := j.commits.kept.Highest()
	if highest == nil {
		return end, false
	}
	end = markAfter(lastOf(highest))
	return end, end.Era == j.lineage.Latest() && j.caughtUp.Load()
}

func (j *markJudge) IsOld(since ledger.Mark) bool {
	end, known := j.end()
	return !known || j.isOld(since.Plain(), end)
}

func (j *markJudge) isOld(since, end ledger.Mark) bool {
	return since.Era == end.Era && since.Position < end.Position && end.Position-since.Position >= j.recent
}

func (j *markJudge) Advance(ctx context.Context, system, key string, since ledger.Mark) (_ ledger.Position, lost bool) {
	ctx, cancel := context.WithTimeout(j.ownCall(ctx), indexTimeout)
	defer cancel()
	since = since.Plain()
	end, known := j.end()
	if known {
		if v, ok := j.fromCharts(key, since, end); ok {
			return v.position, v.lost
		}
	}
	if j.asking.Acquire(ctx, 1) != nil {
		return since.Position, false
	}
	defer j.asking.Release(1)
	end, known = j.end()
	if !known {
		fresh, err := j.freshness.askFresh(ctx)
		if err != nil {
			return since.Position, false
		}
		end = markAfter(fresh)
		j.caughtUp.Store(true)
	}
	if !j.isOld(since, end) {
		return since.Position, false
	}
	v, err := j.fromAcceptors(ctx, system, key, since, end)
	if err != nil {
		j.logs.Do(func() { j.logger.Warn("an old mark could not be judged, so its entry may be refused", "err", err) })
		return since.Position, false
	}
	return v.position, v.lost
}

// A verdict is a chart's first entry at or after a mark, or else a position before which it has none.
type verdict struct {
	position ledger.Position
	lost     bool
}

func (j *markJudge) fromCharts(key string, since, end ledger.Mark) (_ verdict, ok bool) {
	charts := j.light.Charts()
	if charts.View() == nil {
		return verdict{}, false
	}
	until := charts.End()
	if until.Era != since.Era || j.recent > 0 && j.isOld(until, end) {
		return verdict{}, false
	}
	settled, hits, err := charts.Find(pack.HashKey(key), light.Query{From: since.Position, Before: until.Position, Limit: 1})
	switch {
	case err != nil || settled.All > since.Position:
		return verdict{}, false
	case len(hits) > 0:
		return verdict{hits[0].Position, true}, true
	}
	return verdict{position: max(until.Position, since.Position)}, true
}

// fromAcceptors takes the chart as of the end. If that has changed since the mark, one of its keys has an entry in between.
func (j *markJudge) fromAcceptors(ctx context.Context, system, key string, since, end ledger.Mark) (verdict, error) {
	req := &api.LookupRequest{Key: key, From: uint64(since.Position), Links: true, User: system, Purpose: api.MarkPurpose}
	return mostAgree(ctx, j.host, func(a, b verdict) bool { return a == b }, func(ctx context.Context, a *acceptor) (verdict, error) {
		page, err := positionsAt(ctx, a, req, end)
		switch {
		case err != nil:
			return verdict{}, err
		case len(page.Positions) > 0:
			return verdict{ledger.Position(page.Positions[0]), true}, nil
		case page.CompleteFrom > req.From:
			return verdict{position: since.Position}, nil
		}
		return verdict{position: end.Position}, nil
	})
}
