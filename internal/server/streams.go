package server

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"

	"example.com/kestrel/internal/packer/packstream"
)

var errYielded = fmt.Errorf("%w: this stream was idle, and another needed its place: open a new one when there is more to send", errBusy)

// serveStream answers a stream of entries or of packs, whose caller has the right to it.
func (s *gate) serveStream(mux *http.ServeMux, w *timedWriter, r *http.Request, uses resource) error {
	ctx, end := context.WithCancelCause(r.Context())
	defer end(nil)
	r = r.WithContext(ctx)
	c := callOf(ctx)
	place, err := s.places.enter(s.quotas.allowance(ctx, uses), func() { end(errYielded) })
	if err != nil {
		return s.quotas.refuse(c, err)
	}
	defer s.places.leave(place)
	socket := socketOf(ctx.Value(connKey{}).(net.Conn))
	socket.endWhenDead()
	quota := s.quotas.newFrameQuota(ctx, place)
	duplex := packstream.AsksForDuplex(r)
	if uses == appendStreams && !duplex {
		counted, done := socket.count(r.Body, s.quotas.allowance(ctx, unreadBytes), end)
		defer done()
		body := r.Body
		context.AfterFunc(ctx, func() {
			if r.ProtoMajor > 1 && errors.Is(context.Cause(ctx), errBusy) {
				_ = body.Close() // this frees what has come, even if the client never reads the refusal; it cannot fail
			}
		})
		r.Body = &framedBody{Reader: counted, Closer: body, quota: quota}
	}
	m, cost := s.quotas.costOfCall(c)
	if err := m.charge(ctx, c.sender, cost); err != nil {
		return err
	}
	if uses == packStreams {
		return s.servePacks(w.ResponseWriter, r, quota)
	}
	if duplex {
		return s.serveDuplex(mux, w.ResponseWriter, r, quota, end)
	}
	w.unread = nil // it reads as it answers
	return s.handle(mux, w, r)
}
