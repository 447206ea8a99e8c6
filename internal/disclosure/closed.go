package disclosure

import (
	"context"
	"fmt"
	"time"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/await"
	"example.com/kestrel/internal/ranges"
	"example.com/kestrel/ledger"
)

// No keeper takes a revoked key's records, and a node may never hear that it is revoked. So it is told just before.
// From then on each of its routine batches closes the run, and each answer waits until most keepers have its batch.
// Whenever the revocation comes, the keepers have a closed chain with every answer, and the node gives no more.

// closedFor is how long a node expects its revocation. If a keeper takes its records after that, the request has failed.
const closedFor = time.Minute

// Close is [Recorder.Flush] for a node that is about to be revoked.
func (r *Recorder) Close(ctx context.Context, asker ledger.Key, req *api.FlushRecordsRequest) (*api.FlushRecordsResponse, error) {
	r.closedUntil.Store(new(time.Now().Add(closedFor)))
	r.closed.Raise()
	res, err := r.Flush(ctx, asker, req)
	if err != nil {
		return nil, err
	}
	return res, r.handOverIfClosed(ctx)
}

func (r *Recorder) expectsRevocation() bool {
	until := r.closedUntil.Load()
	return until != nil && time.Now().Before(*until)
}

// handOverIfClosed gives the keepers all that has been noted, if they may take this run for closed.
func (r *Recorder) handOverIfClosed(ctx context.Context) error {
	until := r.closedUntil.Load()
	if until == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, flushTimeout)
	defer cancel()
	reopens := !r.expectsRevocation()
	last, err := r.seal(&r.routine, false)
	switch {
	case err != nil:
	case reopens:
		err = r.spread(ctx, hedgeAfter)
	default:
		err = r.spreadToMajority(ctx, r.routine.id, ranges.Range{Low: 1, High: last})
	}
	if err != nil {
		return fmt.Errorf("this node may have been revoked, and cannot hand over its records of access, so use another node: %w", err)
	} else if reopens {
		r.closedUntil.CompareAndSwap(until, nil)
	}
	return nil
}

// keepReopening ends the closure after a request that has failed, so that no read in a later outage has to.
func (r *Recorder) keepReopening(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-r.closed:
		}
		for r.closedUntil.Load() != nil && await.Sleep(ctx, closedFor) {
			_ = r.handOverIfClosed(ctx) // a revoked node stays closed
		}
	}
}
