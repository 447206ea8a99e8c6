package scope

import (
	"context"
	"errors"

	"example.com/kestrel/internal/await"
	"example.com/kestrel/internal/pace"
	"example.com/kestrel/internal/pack"
	"example.com/kestrel/ledger"
)

// A Window is the entries from the start of a UTC day, up to a time, that are in or before a committed block.
type Window struct {
	FromDay uint64
	Until   uint64 // at most the block's time
	Last    *ledger.Header
}

// LastDays gives each key that a hospital wrote on in a window, with the UTC day of its last such entry, in order of hospital and key.
// Like [Patients.Owed], it waits a little for sets that are not whole, and then returns [ErrIncomplete].
//
// A visit that is not parted may go on beyond the window, and is then given the window's last day. That is exact if the window ends at midnight.
// Otherwise the visit's next entry falls on that day, so no answer of the rule differs.
func (p *Patients) LastDays(ctx context.Context, w Window, take func(hospital string, key pack.KeyHash, day uint64) error) error {
	var runs []run
	err := p.ask(ctx, w.Last.Height, func(*view) (err error) {
		runs, err = p.runsSince(w.FromDay*dayMillis, w.Last)
		return err
	})
	if err != nil {
		return err
	}
	for _, hospital := range hospitalsOf(runs) {
		r := dayReader{Patients: p, Window: w, hospital: hospital, take: take}
		for failures := 0; ; failures++ { // a merge may replace a file
			before := r.key
			err = r.read(ctx)
			if r.key != before {
				failures = 0
			}
			if !errors.Is(err, errDamaged) || failures == maxRereads {
				break
			}
			await.Sleep(ctx, pace.FirstRetry)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// A dayReader reads one hospital's visits. After a failure it can begin again at the key that it had reached.
type dayReader struct {
	*Patients
	Window
	hospital string
	take     func(string, pack.KeyHash, uint64) error

	key   pack.KeyHash
	day   uint64
	found bool // the key has a visit in the window
}

func (r *dayReader) read(ctx context.Context) error {
	runs, err := r.runsSince(r.FromDay*dayMillis, r.Last)
	if err != nil {
		return err
	}
	for next, err := range mergedRows(runs, r.parting(), r.hospital, r.key) {
		if err != nil {
			return err
		} else if ctx.Err() != nil {
			return ctx.Err()
		}
		if next.key != r.key {
			if err := r.flush(); err != nil {
				return err
			}
			r.key = next.key
		}
		if day := min(next.last, r.Until) / dayMillis; next.first < r.Last.End() && next.began <= r.Until && day >= r.FromDay {
			r.day, r.found = max(r.day, day), true
		}
	}
	return r.flush()
}

func (r *dayReader) flush() (err error) {
	if r.found {
		err = r.take(r.hospital, r.key, r.day)
	}
	r.day, r.found = 0, false
	return err
}
