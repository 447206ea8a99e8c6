package client

import (
	"errors"
	"fmt"
	"sync"

	"example.com/kestrel/ledger"
)

// errResultsDropped is an unknown outcome that only a read can settle.
var errResultsDropped = fmt.Errorf("%w: %w: too many calls ended before their results for the writer to keep them all", ErrOutcomeUnknown, ErrUntraceable)

// unheard keeps, for [Writer.Resume], the results of entries whose callers were told that the outcome is unknown.
// It keeps the latest [MaxInFlightBytes] of them, since a caller may never ask.
type unheard struct {
	mu      sync.Mutex
	calls   []endedCall
	bytes   int64
	failure error // the first that Resume has yet to return
}

// An endedCall is an append whose context ended before its result came.
type endedCall struct {
	result <-chan answer[*ledger.Receipt] // has room for it
	bytes  int64
}

func (u *unheard) add(result <-chan answer[*ledger.Receipt], bytes int64) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.calls = append(u.calls, endedCall{result, bytes})
	u.bytes += bytes
	for u.bytes > MaxInFlightBytes {
		u.bytes -= u.calls[0].bytes
		u.calls[0] = endedCall{}
		u.calls = u.calls[1:]
		u.failure = errResultsDropped
	}
}

// note keeps the error of an entry that is now known to have taken no position.
func (u *unheard) note(err error) {
	u.mu.Lock()
	defer u.mu.Unlock()
	switch {
	case u.failure != nil, err == nil, errors.Is(err, ErrOutcomeUnknown):
	case Retryable(err): // the caller would call Resume again, and take its nil for the entry's success
		u.failure = fmt.Errorf("an entry was not appended, and will not be: %s", err.Error())
	default:
		u.failure = err
	}
}

// tell hands over the results that have come, and returns the first failure that it has not returned before.
// It leaves out an outcome that is still unknown, because the writer keeps that entry to send again.
func (u *unheard) tell(done func(*ledger.Receipt, error)) error {
	for _, r := range u.take() {
		if !errors.Is(r.err, ErrOutcomeUnknown) {
			u.note(r.err)
			done(r.value, r.err)
		}
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	failure := u.failure
	u.failure = nil
	return failure
}

func (u *unheard) take() (results []answer[*ledger.Receipt]) {
	u.mu.Lock()
	defer u.mu.Unlock()
	var waiting []endedCall
	for _, call := range u.calls {
		select {
		case r := <-call.result:
			results = append(results, r)
			u.bytes -= call.bytes
		default:
			waiting = append(waiting, call)
		}
	}
	u.calls = waiting
	return results
}
