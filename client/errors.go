package client

import (
	"errors"
	"fmt"

	"example.com/kestrel/ledger"
)

// Errors after which the same request may succeed later.
var (
	// ErrUnavailable reports that the cluster could not be reached, or made no progress.
	ErrUnavailable = errors.New("the cluster is unavailable")
	// ErrOutcomeUnknown reports an append that may be in the log, now or later.
	ErrOutcomeUnknown = errors.New("outcome unknown")
	// ErrGap reports an append whose writer has not yet appended the sequence number before it.
	ErrGap = errors.New("sequence gap")
)

// Errors that repeating the request will not cure.
var (
	// ErrInvalid reports a request that no cluster accepts, such as an empty or oversized payload.
	ErrInvalid = errors.New("invalid request")
	// ErrConflict reports a sequence number that the log holds with other bytes.
	ErrConflict = errors.New("the sequence number was used for other bytes")
	// ErrAlreadyApplied reports a sequence number that is in the log, but
	// more than [MaxInFlight] back, so that its position is no longer looked up.
	ErrAlreadyApplied = errors.New("already applied")
	// ErrExpired reports a writer that the cluster has forgotten. Whether its
	// unacknowledged entries were applied before that, only a read can tell.
	ErrExpired = errors.New("the writer's session has expired")
	// ErrDenied reports credentials that lack the right to do what was asked.
	ErrDenied = errors.New("permission denied")
	// ErrClosed reports a call on a client that has been closed.
	ErrClosed = errors.New("the client is closed")
)

// Retryable reports whether the request that ended in err is worth repeating later.
func Retryable(err error) bool {
	return errors.Is(err, ErrUnavailable) || errors.Is(err, ErrOutcomeUnknown) || errors.Is(err, ErrGap)
}

// A GoneError reports a read of entries that have been discarded for good.
type GoneError struct {
	First ledger.Position // the first that can still be read
}

func (e *GoneError) Error() string {
	return fmt.Sprintf("the entries before position %d have been discarded: read from there on", e.First)
}
