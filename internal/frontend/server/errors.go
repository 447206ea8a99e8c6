package server

import (
	"errors"
	"fmt"

	"connectrpc.com/connect"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/frontend/barrier"
	"example.com/kestrel/internal/frontend/gateway"
	"example.com/kestrel/internal/storage/history"
	"example.com/kestrel/ledger"
)

var (
	errInvalid  = errors.New("invalid request")
	errBusy     = errors.New("too much at once from this client or its hospital: try again shortly")
	errReleased = errors.New("this node has left the cluster: use another, and send unanswered appends again")
	errNoQuorum = errors.New("this node has not reached a leader and a quorum in time")
)

func invalid(format string, args ...any) error {
	return fmt.Errorf("%w: %w", errInvalid, fmt.Errorf(format, args...))
}

// classify says what a client should make of err. Whatever is not known to be a
// refusal is an unknown outcome.
func classify(err error) (*api.Failure, connect.Code) {
	f := &api.Failure{Message: err.Error()}
	gap, isGap := errors.AsType[*gateway.GapError](err)
	gone, isGone := errors.AsType[*history.GoneError](err)
	var code connect.Code
	switch {
	case errors.Is(err, errInvalid), errors.Is(err, ledger.ErrEntry):
		f.Reason, code = api.Reason_REASON_INVALID, connect.CodeInvalidArgument
	case errors.Is(err, gateway.ErrConflict):
		f.Reason, code = api.Reason_REASON_CONFLICT, connect.CodeAlreadyExists
	case errors.Is(err, gateway.ErrAlreadyApplied):
		f.Reason, code = api.Reason_REASON_ALREADY_APPLIED, connect.CodeAlreadyExists
	case errors.Is(err, state.ErrExpired):
		f.Reason, code = api.Reason_REASON_EXPIRED, connect.CodeFailedPrecondition
		f.Message += ": an entry that was sent before may be in the log; go on under a new id that ends in @POSITION"
	case isGone:
		f.Reason, code, f.FirstPosition = api.Reason_REASON_GONE, connect.CodeNotFound, uint64(gone.First)
	case isGap:
		f.Reason, code, f.NextSequence = api.Reason_REASON_GAP, connect.CodeAborted, gap.Next
	case errors.Is(err, errBusy), errors.Is(err, gateway.ErrFull), errors.Is(err, barrier.ErrFull):
		f.Reason, code = api.Reason_REASON_BUSY, connect.CodeResourceExhausted
	case errors.Is(err, errForked):
		f.Reason, code = api.Reason_REASON_FORKED, connect.CodeFailedPrecondition
	case errors.Is(err, errReleased):
		f.Reason, code = api.Reason_REASON_RELEASED, connect.CodeUnavailable
	case errors.Is(err, errUndelegated):
		f.Reason, code = api.Reason_REASON_UNDELEGATED, connect.CodePermissionDenied
	default:
		f.Reason, code = api.Reason_REASON_OUTCOME_UNKNOWN, connect.CodeUnavailable
		f.Message = "outcome unknown, and safe to try again: " + f.Message
	}
	return f, code
}

// wire returns a call's error as its client should get it.
func wire(err error) error {
	if _, ready := errors.AsType[*connect.Error](err); ready || err == nil {
		return err
	}
	failure, code := classify(err)
	wired := connect.NewError(code, errors.New(failure.Message))
	if detail, err := connect.NewErrorDetail(failure); err == nil {
		wired.AddDetail(detail)
	}
	if code == connect.CodeAborted || code == connect.CodeResourceExhausted || code == connect.CodeUnavailable {
		wired.Meta().Set("Retry-After", "1")
	}
	return wired
}
