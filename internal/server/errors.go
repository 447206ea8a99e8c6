package server

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"connectrpc.com/connect"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/disclosure"
	"example.com/kestrel/internal/history"
	"example.com/kestrel/internal/packer"
	patients "example.com/kestrel/internal/scope"
	"example.com/kestrel/internal/server/barrier"
)

var (
	errInvalid       = errors.New("invalid request")
	errBusy          = errors.New("busy") // always wrapped, with the reason
	errReleased      = errors.New("this node has left the cluster: use another, and send unanswered appends again")
	errOtherHospital = errors.New("this node is another hospital's, so it cannot sign your entries: use a node of your own hospital, or the Go client")
	errNoQuorum      = errors.New("this node has not reached a leader and a quorum in time")
)

var (
	errOverRate  = fmt.Errorf("%w: the key is over its rate at this node", errBusy)
	errPagesHeld = fmt.Errorf("%w: this node holds too many pages that their readers have yet to take", errBusy)
)

func invalid(format string, args ...any) error {
	return fmt.Errorf("%w: %w", errInvalid, fmt.Errorf(format, args...))
}

var codes = map[api.Reason]connect.Code{
	api.Reason_REASON_INVALID:          connect.CodeInvalidArgument,
	api.Reason_REASON_CONFLICT:         connect.CodeAlreadyExists,
	api.Reason_REASON_LINK_NEEDED:      connect.CodeFailedPrecondition,
	api.Reason_REASON_UNLINKED:         connect.CodeAlreadyExists,
	api.Reason_REASON_UNTRACEABLE:      connect.CodeFailedPrecondition,
	api.Reason_REASON_EXPIRED:          connect.CodeFailedPrecondition,
	api.Reason_REASON_CONDITION_FAILED: connect.CodeFailedPrecondition,
	api.Reason_REASON_ABANDONED:        connect.CodeFailedPrecondition,
	api.Reason_REASON_GONE:             connect.CodeNotFound,
	api.Reason_REASON_GAP:              connect.CodeAborted,
	api.Reason_REASON_BUSY:             connect.CodeResourceExhausted,
	api.Reason_REASON_OUTCOME_UNKNOWN:  connect.CodeUnavailable,
	api.Reason_REASON_RELEASED:         connect.CodeUnavailable,
	api.Reason_REASON_OTHER_HOSPITAL:   connect.CodePermissionDenied,
	api.Reason_REASON_OUT_OF_SCOPE:     connect.CodePermissionDenied,
	api.Reason_REASON_FORKED:           connect.CodeFailedPrecondition,
}

// classify says what a client should make of err. Whatever is not known to be a
// refusal is an unknown outcome.
func classify(err error) *api.Failure {
	f := &api.Failure{Message: err.Error()}
	gone, isGone := errors.AsType[*history.GoneError](err)
	outside, isOutside := errors.AsType[outOfScopeError](err)
	switch {
	case errors.Is(err, errInvalid):
		f.Reason = api.Reason_REASON_INVALID
	case isGone:
		f.Reason = api.Reason_REASON_GONE
		f.FirstPosition, f.LeftPosition = uint64(gone.First), uint64(gone.Left)
	case errors.Is(err, errBusy), errors.Is(err, barrier.ErrFull), errors.Is(err, disclosure.ErrBusy):
		f.Reason = api.Reason_REASON_BUSY
	case errors.Is(err, errAbandoned):
		f.Reason = api.Reason_REASON_ABANDONED
	case errors.Is(err, errForked):
		f.Reason = api.Reason_REASON_FORKED
	case errors.Is(err, errReleased):
		f.Reason = api.Reason_REASON_RELEASED
	case isOutside:
		f.Reason = api.Reason_REASON_OUT_OF_SCOPE
		f.FirstPosition = uint64(outside.position)
	case errors.Is(err, errOtherHospital), errors.Is(err, errScopedNode):
		f.Reason = api.Reason_REASON_OTHER_HOSPITAL
	default:
		f = packer.Failure(err)
		if lack, ok := errors.AsType[*patients.LackError](err); ok {
			f.Lacked = lack.Entry
		}
	}
	if len(f.Message) > maxMessageBytes {
		f.Message = strings.ToValidUTF8(f.Message[:maxMessageBytes], "") + "..."
	}
	return f
}

// maxMessageBytes bounds an error's text, which may quote a request or another node. gRPC sends it twice, in headers, which no limit counts.
const maxMessageBytes = 1 << 10

// wire returns a call's error as its client should get it.
func wire(err error) error {
	if _, ready := errors.AsType[*connect.Error](err); ready || err == nil {
		return err
	}
	return wireFailure(classify(err))
}

func wireFailure(failure *api.Failure) error {
	code := codes[failure.Reason]
	wired := connect.NewError(code, errors.New(failure.Message))
	if detail, err := connect.NewErrorDetail(failure); err == nil {
		wired.AddDetail(detail)
	}
	if code == connect.CodeAborted || code == connect.CodeResourceExhausted || code == connect.CodeUnavailable {
		wired.Meta().Set("Retry-After", "1")
	}
	return wired
}

// maxTrailerRefusalBytes keeps a failure, in base64, within the 8 KiB of trailers that common gRPC libraries allow.
const maxTrailerRefusalBytes = 5000

// fitTrailers leaves a large refusal out of a gRPC call's error. A library that
// met too many trailers would report a broken call in place of the failed condition.
func fitTrailers(ctx context.Context, failure *api.Failure) *api.Failure {
	call, ok := connect.CallInfoForHandlerContext(ctx)
	if ok && call.Peer().Protocol == connect.ProtocolGRPC && len(failure.Refusal) > maxTrailerRefusalBytes {
		failure.Refusal = ""
		failure.Message += "; the proof is too large for gRPC's trailers: send the entry again with AppendBatch to get it"
	}
	return failure
}
