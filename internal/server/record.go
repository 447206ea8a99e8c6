package server

import (
	"context"
	"strings"

	"connectrpc.com/connect"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/disclosure"
	"example.com/kestrel/ledger"
)

// A recorder puts in the records of access each call that is denied, that writes, or that needs an operator. record_given.go has the answers.
// It sits outside the handlers, so that a call is recorded whichever of them answers or passes it on.
type recorder struct{ records *disclosure.Recorder }

func (r recorder) note(ctx context.Context, action disclosure.Action, count int) {
	c := callOf(ctx)
	r.records.NoteCall(ctx, disclosure.Call{
		Action: action, Key: c.sender.Key, Hospital: c.caller.Hospital, System: c.caller.Name, Via: c.via(), Method: c.method(), Address: c.address,
	}, count)
}

// via returns the name of the node that passed the call on, if one did.
func (c *call) via() string {
	if c.passedOn() {
		return c.sender.Name
	}
	return ""
}

func (c *call) method() string { return clip(strings.TrimPrefix(c.path, "/kestrel.v1.")) }

// clip cuts whatever a caller chose to the length of a key.
func clip(text string) string {
	if len(text) <= ledger.MaxStringBytes {
		return text
	}
	return strings.Clone(text[:ledger.MaxStringBytes])
}

func (r recorder) WrapUnary(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, req connect.AnyRequest) (connect.AnyResponse, error) {
		res, err := next(ctx, req)
		if !r.noteDenial(ctx, err) {
			r.noteRequest(ctx, req.Any())
		}
		return res, err
	}
}

func (r recorder) WrapStreamingHandler(next connect.StreamingHandlerFunc) connect.StreamingHandlerFunc {
	return func(ctx context.Context, conn connect.StreamingHandlerConn) error {
		err := next(ctx, &recordedStream{conn, r, ctx})
		r.noteDenial(ctx, err)
		return err
	}
}

func (recorder) WrapStreamingClient(next connect.StreamingClientFunc) connect.StreamingClientFunc {
	return next
}

func (r recorder) noteDenial(ctx context.Context, err error) (denied bool) {
	denied = err != nil && connect.CodeOf(err) == connect.CodePermissionDenied
	if denied {
		r.note(ctx, disclosure.Denied, 1)
	}
	return denied
}

// noteRequest counts what was offered to the log. The log itself says which entries it took, and whose they are.
func (r recorder) noteRequest(ctx context.Context, req any) {
	if !r.records.Exports() {
		return
	}
	switch req := req.(type) {
	case *api.AppendRequest:
		r.note(ctx, disclosure.Wrote, 1)
	case *api.AppendBatchRequest:
		r.note(ctx, disclosure.Wrote, len(req.Entries))
	case *api.AppendStreamRequest:
		r.note(ctx, disclosure.Wrote, len(req.Entries))
	case *api.PackStreamRequest:
		if len(req.Body) > 0 && !caller(ctx).Node { // a node's packs hold entries that it has recorded itself
			r.note(ctx, disclosure.Wrote, 1)
		}
	default:
		if strings.HasPrefix(callOf(ctx).path, "/"+api.AdminName+"/") {
			r.note(ctx, disclosure.Admin, 1)
		}
	}
}

type recordedStream struct {
	connect.StreamingHandlerConn
	recorder recorder
	ctx      context.Context
}

func (s *recordedStream) Receive(req any) error {
	err := s.StreamingHandlerConn.Receive(req)
	if err == nil {
		s.recorder.noteRequest(s.ctx, req)
	}
	return err
}
