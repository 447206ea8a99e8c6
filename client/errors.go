package client

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"connectrpc.com/connect"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/ledger"
)

// Errors after which the same request may succeed later.
var (
	// ErrUnavailable reports that the cluster could not be reached, or made no progress.
	ErrUnavailable = errors.New("the cluster is unavailable")
	// ErrBusy reports that a node had no room for the request, or that the acceptors' disks are full. The text says which.
	// The client keeps trying until its time is up, so this comes with [ErrUnavailable] or the context's error.
	ErrBusy = errors.New("busy")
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
	// ErrUnlinked reports an entry that added nothing, because its writer's earlier entries in the log are not the
	// ones that were sent before it. Another user of the writer's id, such as the same program before a crash, has sent others.
	ErrUnlinked = errors.New("the writer's earlier entries in the log are not the ones that were sent before this entry")
	// ErrUntraceable reports a sequence number that was used too far back to tell whether by
	// this entry or by another. It comes with [ErrOutcomeUnknown], which only a read can settle.
	ErrUntraceable = errors.New("the sequence number is used")
	// ErrConditionFailed reports a conditional append that took no position. See [ConditionError].
	ErrConditionFailed = errors.New("the condition failed")
	// ErrExpired reports a writer that the cluster has forgotten, or whose id is dated beyond the log's end.
	// Whether its unacknowledged entries were applied, only a read can tell.
	ErrExpired = errors.New("the writer's session has expired")
	// ErrDenied reports credentials that lack the right to do what was asked.
	ErrDenied = errors.New("permission denied")
	// ErrOutOfScope reports an entry that a scoped reader's hospital is not owed. It is also [ErrDenied]. See [ScopeError].
	ErrOutOfScope = fmt.Errorf("%w: outside this hospital's scope", ErrDenied)
	// ErrForked reports that two certified blocks hold one position, which
	// cannot happen unless a node has lied or lost its state. See [ForkError].
	ErrForked = errors.New("the log has forked")
	// ErrEvidence reports that writing to [Options.Evidence] failed, or to [Profile.KeptDir] when that mattered.
	ErrEvidence = errors.New("the evidence could not be saved")
	// ErrClosed reports a call on a client that has been closed.
	ErrClosed = errors.New("the client is closed")
)

// errNotSettled keeps an unknown outcome from being retryable.
var errNotSettled = errors.New("an entry could not be settled")

// ErrAlreadyApplied is never returned.
//
// Deprecated: a used sequence number does not show that an entry is in the log. See [ErrUntraceable].
var ErrAlreadyApplied = errors.New("already applied")

// Retryable reports whether the request that ended in err is worth repeating later.
func Retryable(err error) bool {
	return !final(err) && isAny(err, ErrUnavailable, ErrBusy, ErrOutcomeUnknown, ErrGap)
}

// final reports whether asking another node is of no use.
func final(err error) bool {
	_, gone := errors.AsType[*GoneError](err)
	return gone || isAny(err, ErrInvalid, ErrConflict, ErrUnlinked, ErrUntraceable, ErrConditionFailed, ErrExpired, ErrDenied, ErrForked, ErrNewEra, ErrEvidence, errNotSettled)
}

func isAny(err error, targets ...error) bool {
	return slices.ContainsFunc(targets, func(target error) bool { return errors.Is(err, target) })
}

// A GoneError reports a read that failed inside a range which the log has declared that it need not keep.
// Anywhere else, entries that cannot be had are [ErrUnavailable].
type GoneError struct {
	First ledger.Position // the first after that range, from which the log must keep every entry
	Left  ledger.Position // the first inside that range that a node could still give, after the one that failed, or 0
}

// Next returns where to read on, so as to skip nothing that is left. That read may end in a GoneError too.
func (e *GoneError) Next() ledger.Position { return min(cmp.Or(e.Left, e.First), e.First) }

func (e *GoneError) Error() string {
	return fmt.Sprintf("the entries before position %d have been discarded: read from there on", e.Next())
}

var reasons = map[api.Reason]error{
	api.Reason_REASON_INVALID:     ErrInvalid,
	api.Reason_REASON_CONFLICT:    ErrConflict,
	api.Reason_REASON_UNLINKED:    ErrUnlinked,
	api.Reason_REASON_UNTRACEABLE: ErrUntraceable,
	api.Reason_REASON_EXPIRED:     ErrExpired,
	api.Reason_REASON_GAP:         ErrGap,
	api.Reason_REASON_BUSY:        ErrBusy,
}

// A refusal is one of the errors above, in a node's words.
type refusal struct {
	kind    error
	message string
}

func (r refusal) Unwrap() error { return r.kind }

func (r refusal) Error() string {
	if strings.Contains(r.message, r.kind.Error()) {
		return r.message
	}
	return r.kind.Error() + ": " + r.message
}

func failureError(f *api.Failure) error {
	if f.GetReason() == api.Reason_REASON_GONE {
		return &GoneError{First: ledger.Position(f.GetFirstPosition()), Left: ledger.Position(f.GetLeftPosition())}
	}
	if f.GetReason() == api.Reason_REASON_OUT_OF_SCOPE {
		return &ScopeError{ledger.Position(f.GetFirstPosition())}
	}
	if f.GetReason() == api.Reason_REASON_OUTCOME_UNKNOWN && f.GetLacked() != nil {
		return lackedError{f}
	}
	if kind, ok := reasons[f.GetReason()]; ok {
		return refusal{kind, f.GetMessage()}
	}
	if r := f.GetReason(); r == api.Reason_REASON_FORKED || r == api.Reason_REASON_RELEASED || r == api.Reason_REASON_OTHER_HOSPITAL {
		return errors.New(f.GetMessage())
	}
	return declined(f.GetMessage())
}

// A declined is the word of a node that is alive, and cannot serve a call now.
type declined string

func (d declined) Error() string { return string(d) }

// onlyLate reports whether a node's failure leaves hope that the node will serve, given time.
func onlyLate(err error) bool {
	_, alive := errors.AsType[declined](err)
	return alive || isAny(err, errSilent, errSlow, ErrBusy, os.ErrDeadlineExceeded)
}

// callError translates the error of a call. Only what a node itself said can
// be final: a broken connection shows up under many codes.
func callError(err error) error {
	if f := api.FailureOf(err); f != nil {
		return failureError(f)
	}
	failed, ok := errors.AsType[*connect.Error](err)
	switch {
	case !ok:
		return err
	case connect.IsWireError(err) && failed.Code() == connect.CodePermissionDenied:
		return refusal{ErrDenied, failed.Message()}
	}
	return errors.New(failed.Message())
}
