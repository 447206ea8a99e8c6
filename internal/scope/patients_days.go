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

// recentMillis is for how long after a midnight the feeds may still need the day before.
const recentMillis = 2 * 60 * 60 * 1000

// copyRecent copies the top of a large hole by itself, from the last block before the present day. The feeds need no more, with a saved table,
// and the rest of an old log's sets takes hours. It returns a [noCopyError] if the hole is to be copied whole.
func (p *Patients) copyRecent(ctx context.Context, h hole, last *ledger.Header) error {
	head, _ := p.config.Head()
	midnight := (head.Time - min(head.Time, recentMillis)) / dayMillis * dayMillis
	if h.entries <= maxReadEntries || h.until < midnight || midnight <= uint64(p.parting()) {
		return noCopyError{}
	}
	low, high := h.low, h.high // the block that is sought is among these, unless the hole has none before midnight
	for low < high {
		middle := high - (high-low)/2
		header, err := p.header(ctx, middle)
		if err != nil {
			return noCopyError{}
		} else if header.Time < midnight {
			low = middle
		} else {
			high = middle - 1
		}
	}
	if low == h.low {
		return noCopyError{}
	}
	c := newCopier(&p.config)
	c.lacking, c.hole, c.low = &p.lacking, h, low
	return p.copyAgreed(ctx, c, last)
}
