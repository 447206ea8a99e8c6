package disclosure

import (
	"context"
	"errors"
	"fmt"
	"time"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/enrol"
	"example.com/kestrel/internal/ranges"
	"example.com/kestrel/ledger"
)

// ErrRefused reports records that no honest node would hand over.
var ErrRefused = errors.New("the records are refused")

const (
	// maxBatchBytes leaves room for a batch's other fields, besides its events.
	maxBatchBytes = batchBytes + 2<<10
	// maxRanges bounds an offer, and what is wanted of it. No file has half as many batches.
	maxRanges = 4 * offerRanges
)

// Keep is a keeper's side of a push. It syncs the batches, and says which of those offered it lacks.
func (r *Recorder) Keep(from enrol.Identity, req *api.KeepRecordsRequest) (*api.KeepRecordsResponse, error) {
	if req.Trouble != api.Trouble_TROUBLE_UNSPECIFIED {
		r.troubles.Store(from.Key, toldTrouble{req.Trouble, time.Now()})
		return new(api.KeepRecordsResponse), nil
	}
	if len(req.Offered) > maxRanges {
		return nil, fmt.Errorf("%w: an offer may have %d ranges", ErrRefused, maxRanges)
	} else if err := r.open(); err != nil {
		return nil, err
	}
	if k := r.keeper(from.Key); k != nil {
		r.noteRun(k, req.Run)
	}
	bySeries := map[seriesID][]*batch{}
	for _, encoded := range req.Batches {
		b, err := r.check(from, encoded)
		switch {
		case err == nil:
			bySeries[b.series()] = append(bySeries[b.series()], b)
		case !from.Seat || b.Node.Key == from.Key: // a bad batch that is only passed on must not hold up the others
			return nil, fmt.Errorf("%w: %w", ErrRefused, err)
		}
	}
	var noRoom error
	for id, batches := range bySeries {
		var refusal error
		if !id.outOfScope {
			refusal = r.admitBatches(batches)
		} else if !from.Seat { // what a keeper has taken, the others must
			refusal = r.store.hasRoom(id.node)
		}
		if refusal != nil {
			noRoom = refusal
			continue
		}
		if err := r.store.add(batches); err != nil {
			return nil, err
		}
		r.relaying.later.Raise()
	}
	if noRoom != nil {
		return nil, noRoom
	}
	res := &api.KeepRecordsResponse{Run: r.run.Load(), Group: r.config.Group().id()}
	defer r.takeover.notePush(from.Key, req, res)
	return res, r.store.locked(func() error {
		for _, offered := range req.Offered {
			id, numbers := parseRange(offered)
			present := id.node == from.Key && offered.Run == req.Run
			res.Wanted = appendRanges(res.Wanted, id, offered.Run, r.store.series[id].wants(offered.Run, numbers, present))
			if len(res.Wanted) > maxRanges {
				res.Wanted = req.Offered // too scattered to list
				break
			}
		}
		return nil
	})
}

func (r *Recorder) check(from enrol.Identity, encoded []byte) (*batch, error) {
	b := new(batch)
	if err := b.decode(encoded); err != nil {
		return b, err
	} else if b.Late != nil && !b.Node.Seatable {
		return b, errors.New("only an acceptor imports records")
	} else if !from.Seat && b.Node.Key != from.Key {
		return b, errors.New("a node with no right to a seat may hand over only its own")
	}
	return b, b.verify(r.config.Lineage)
}

// wants returns those of some batches that the series lacks and has not dropped. A nil series lacks them all.
// A node's present run may seem older than what was dropped, if its disk was lost and its clock went back.
func (in *series) wants(run uint64, numbers ranges.Range, present bool) ranges.Ranges {
	switch {
	case in == nil:
		return ranges.Ranges{}.With(numbers)
	case run < in.dropped.Run && !present:
		return nil
	case run == in.dropped.Run:
		numbers.Low = max(numbers.Low, in.dropped.Number+1)
	}
	return in.have[run].Holes(numbers)
}

// Flush signs all that this node has noted, and brings the keeper that asks up to date.
func (r *Recorder) Flush(ctx context.Context, asker ledger.Key, req *api.FlushRecordsRequest) (*api.FlushRecordsResponse, error) {
	if len(req.Group) > 0 {
		return r.handOver(ctx, asker, req)
	}
	res, err := r.sealBoth()
	if err != nil {
		return nil, err
	}
	k := r.keeper(asker)
	if k == nil { // this node has yet to hear of it. The answer shows whether it lacks anything
		return res, nil
	}
	k.run.Store(req.Run)
	_, err = r.push(ctx, k, everySeries)
	return res, err
}

// handOver is the source's side of a takeover.
func (r *Recorder) handOver(ctx context.Context, asker ledger.Key, req *api.FlushRecordsRequest) (*api.FlushRecordsResponse, error) {
	group := r.config.Group()
	res := &api.FlushRecordsResponse{Group: group.id()}
	if !group.agrees(req.Group) {
		return res, nil
	}
	k := r.keeper(asker)
	if k == nil {
		return nil, errRegrouping
	}
	_, _ = r.sealBoth() // a disk that takes no more must still hand over what it has
	select {
	case k.relaying <- struct{}{}:
		defer func() { <-k.relaying }()
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
	k.run.Store(req.Run)
	_, err := r.pushTo(ctx, k, req.Run, everySeries)
	return res, err
}

// keeper returns the way to a node, or nil if that is no keeper.
func (r *Recorder) keeper(node ledger.Key) *keeper {
	for _, k := range r.setKeepers(r.config.Keepers()) {
		if k.Key == node {
			return k
		}
	}
	return nil
}
