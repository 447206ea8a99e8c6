package bench

import (
	"bytes"
	"context"
	"fmt"
	"iter"
	"slices"
	"sync"

	"example.com/kestrel/client"
	"example.com/kestrel/ledger"
)

// A fakeLog is a log in memory that can be made to break each promise.
type fakeLog struct {
	// apply stands in for add. It is called with the lock held.
	apply func(f *fakeLog, e ledger.Entry, done func(*ledger.Receipt, error))
	// readable is where following reads end with an error, if it is not 0.
	readable ledger.Position
	// stale makes fresh reads miss the entries after the first.
	stale bool
	// answer may change what a lookup gives.
	answer func(*client.History)

	mu      sync.Mutex
	entries []ledger.Entry
	writers int
	waiting []func(*ledger.Receipt, error) // answered by Close
}

func (f *fakeLog) add(e ledger.Entry) *ledger.Receipt {
	f.entries = append(f.entries, e)
	return &ledger.Receipt{Position: ledger.Position(len(f.entries) - 1)}
}

func (f *fakeLog) newWriter(context.Context) (writerName, sendFunc, error) {
	f.writers++
	name, sequence := writerName{"north", fmt.Sprint("writer-", f.writers)}, uint64(0)
	return name, func(_ context.Context, key string, since *ledger.Mark, payload []byte, done func(*ledger.Receipt, error)) error {
		f.mu.Lock()
		defer f.mu.Unlock()
		sequence++
		e := ledger.Entry{Origin: name.origin, Writer: name.id, Sequence: sequence, Key: key, Payload: bytes.Clone(payload)}
		for position := len(f.entries) - 1; since != nil && position >= int(since.Position); position-- {
			if f.entries[position].Key == key {
				refusal := new(ledger.Refusal)
				refusal.Reason, refusal.Detail = ledger.Conflict, uint64(position)
				done(nil, &client.ConditionError{Refusal: refusal})
				return nil
			}
		}
		if f.apply == nil {
			done(f.add(e), nil)
		} else {
			f.apply(f, e, done)
		}
		return nil
	}, nil
}

func (f *fakeLog) snapshot() []ledger.Entry {
	f.mu.Lock()
	defer f.mu.Unlock()
	return slices.Clip(f.entries)
}

func (f *fakeLog) Read(ctx context.Context, query client.Query) iter.Seq2[client.Entry, error] {
	return func(yield func(client.Entry, error) bool) {
		if entries := f.snapshot(); query.Fresh && len(entries) > 0 {
			if f.stale {
				entries = entries[:1]
			}
			yield(client.Entry{Position: ledger.Position(len(entries) - 1), Entry: entries[len(entries)-1]}, nil)
		}
		for at := query.From; query.Follow; at++ {
			await(ctx, func() bool { return int(at) < len(f.snapshot()) })
			err := ctx.Err()
			if f.readable > 0 && at >= f.readable {
				err = &client.GoneError{First: at + 1}
			}
			if err != nil {
				yield(client.Entry{}, err)
				return
			}
			if !yield(client.Entry{Position: at, Entry: f.snapshot()[at]}, nil) {
				return
			}
		}
	}
}

func (f *fakeLog) Close() error {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, done := range f.waiting {
		done(nil, client.ErrOutcomeUnknown)
	}
	f.waiting = nil
	return nil
}
