package bridge

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"example.com/kestrel/client"
	"example.com/kestrel/ledger"
)

// A Reach tells whether a patient's history would have the first copy of a request, by when its sender wrote it. No copy is earlier than that.
// It remembers one answer of the log's, which covers every later request until the index moves past it. It is safe for concurrent use.
type Reach struct {
	PositionAt func(context.Context, time.Time) (ledger.Position, error) // as [client.Client.PositionAt]
	known      atomic.Pointer[moment]
}

// A moment is a time, and a position before which every entry is earlier.
type moment struct {
	time     time.Time
	position ledger.Position
}

// Covers reports whether a history that is whole from a position has all that was appended since a time.
// A zero time is unknown, and is taken to be covered.
func (r *Reach) Covers(ctx context.Context, completeFrom ledger.Position, written time.Time) (bool, error) {
	if completeFrom == 0 || written.IsZero() {
		return true, nil
	}
	if known := r.known.Load(); known != nil && known.position >= completeFrom && !written.Before(known.time) {
		return true, nil
	}
	position, err := r.PositionAt(ctx, written)
	if errors.As(err, new(*client.GoneError)) {
		return false, nil
	} else if err != nil || position < completeFrom {
		return false, err
	}
	r.known.Store(&moment{written, position})
	return true, nil
}
