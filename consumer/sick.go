package consumer

import (
	"context"
	"time"

	"example.com/kestrel/ledger"
)

// A shard whose sink has failed for sickAfter goes to another instance, which may be able to reach it.
// That time doubles, up to maxSickAfter, whenever the shard comes back no further on.
const sickAfter, maxSickAfter = 5 * time.Second, 5 * time.Minute

// An offering is where a shard was stuck when this instance last gave it up, and for how long it had failed.
type offering struct {
	at    ledger.Position
	after time.Duration
}

// giveUp stops the worker, if it has failed for long enough at a position and another instance could try.
func (w *worker) giveUp(ctx context.Context, at ledger.Position, failedFor time.Duration) {
	f := w.feed
	f.mu.Lock()
	patience, alone := sickAfter, len(f.record.Instances) < 2
	if last := f.offerings[w.lease.Shard]; last.at == at {
		patience = min(max(2*last.after, sickAfter), maxSickAfter)
	}
	first := w.place(f.readTo).first()
	f.mu.Unlock()
	if alone || failedFor < patience {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, maxBackoff)
	defer cancel()
	if f.isDiscarded(ctx, first) || ctx.Err() != nil { // only this instance may still have the entry
		return
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.offerings[w.lease.Shard] = offering{at, patience}
	w.sick = true
	w.drain()
}
