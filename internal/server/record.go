package server

import (
	"cmp"
	"context"
	"strings"

	"connectrpc.com/connect"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/server/access"
	"example.com/kestrel/ledger"
)

// A recorder notes, in the record of access, each call that touches entries or needs an operator.
// It sits outside the handlers, so that a call is recorded whichever of them answers or passes it on.
type recorder struct{ record *access.Record }

// event describes a call. Whatever the caller chose is cut to the length of a key.
func (c *call) event(action, procedure string) access.Event {
	e := access.Event{Action: action, Caller: access.Caller{Hospital: c.caller.Hospital, Name: c.caller.Name}}
	e.Call = clip(strings.TrimPrefix(procedure, "/kestrel.v1."))
	e.Address = c.address
	if c.passedOn() {
		e.Via = c.sender.Name
	}
	return e
}

func clip(text string) string { return strings.Clone(text[:min(len(text), ledger.MaxStringBytes)]) }

func (r recorder) WrapUnary(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, req connect.AnyRequest) (connect.AnyResponse, error) {
		res, err := next(ctx, req)
		c := callOf(ctx)
		procedure := req.Spec().Procedure
		if r.noteDenial(c, procedure, err) {
			return res, err
		}
		r.noteRequest(c, procedure, req.Any())
		if err == nil {
			r.noteResponse(c, procedure, req.Any(), res.Any())
		}
		return res, err
	}
}

func (r recorder) WrapStreamingHandler(next connect.StreamingHandlerFunc) connect.StreamingHandlerFunc {
	return func(ctx context.Context, conn connect.StreamingHandlerConn) error {
		err := next(ctx, &recordedStream{StreamingHandlerConn: conn, recorder: r, call: callOf(ctx)})
		r.noteDenial(callOf(ctx), conn.Spec().Procedure, err)
		return err
	}
}

func (recorder) WrapStreamingClient(next connect.StreamingClientFunc) connect.StreamingClientFunc {
	return next
}

func (r recorder) noteDenial(c *call, procedure string, err error) (denied bool) {
	denied = connect.CodeOf(err) == connect.CodePermissionDenied
	if denied {
		r.record.Note(c.event("denied", procedure), 0, 1)
	}
	return denied
}

// noteRequest counts what was offered to the log. The log itself says which entries it took, and whose they are.
func (r recorder) noteRequest(c *call, procedure string, req any) {
	switch req := req.(type) {
	case *api.AppendRequest:
		r.record.Note(c.event("write", procedure), 0, 1)
	case *api.AppendBatchRequest:
		r.record.Note(c.event("write", procedure), 0, len(req.Entries))
	case *api.AppendStreamRequest:
		r.record.Note(c.event("write", procedure), 0, len(req.Entries))
	case *api.PackStreamRequest:
		if len(req.Body) > 0 && !c.caller.Node { // a node's packs hold entries that it has recorded itself
			r.record.Note(c.event("write", procedure), 0, 1)
		}
	default:
		if strings.HasPrefix(procedure, "/"+api.AdminName+"/") {
			r.record.Note(c.event("admin", procedure), 0, 1)
		}
	}
}

func (r recorder) noteResponse(c *call, procedure string, req, res any) {
	switch req := req.(type) {
	case *api.ReadRequest:
		page := res.(*api.ReadResponse)
		r.noteRead(c, procedure, req, page.From, page)
	case *api.LookupRequest:
		e := c.event("read", procedure)
		e.Key = clip(req.Key)
		e.From = req.From
		r.record.Note(e, res.(*api.LookupResponse).Next, 1)
	case *api.ReceiptRequest:
		e := c.event("read", procedure)
		e.From = req.Position
		r.record.Note(e, req.Position+1, 1)
	}
}

// noteRead records a page of a read that began at from, unless the page covers no position.
func (r recorder) noteRead(c *call, procedure string, req *api.ReadRequest, from uint64, page *api.ReadResponse) {
	if page.Next <= page.From {
		return
	}
	e := c.event("read", procedure)
	e.Key = clip(cmp.Or(req.Key, req.Outlined.GetKey()))
	e.Origin = clip(cmp.Or(req.Origin, req.Outlined.GetOrigin()))
	e.From = from
	r.record.Note(e, page.Next, 1)
}

type recordedStream struct {
	connect.StreamingHandlerConn
	recorder recorder
	call     *call

	read *api.ReadRequest // if the stream is a read
	from *uint64          // where its first response said that it starts
}

func (s *recordedStream) Receive(req any) error {
	if err := s.StreamingHandlerConn.Receive(req); err != nil {
		return err
	}
	if read, ok := req.(*api.ReadRequest); ok {
		s.read = read
	}
	s.recorder.noteRequest(s.call, s.Spec().Procedure, req)
	return nil
}

// Send records a page first, because one whose sending fails may still have arrived.
func (s *recordedStream) Send(res any) error {
	if page, ok := res.(*api.ReadResponse); ok {
		if s.from == nil {
			s.from = new(page.From)
		}
		s.recorder.noteRead(s.call, s.Spec().Procedure, s.read, *s.from, page)
	}
	return s.StreamingHandlerConn.Send(res)
}
