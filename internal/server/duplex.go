package server

import (
	"context"
	"net"
	"net/http"
	"time"

	"example.com/kestrel/internal/packer/packstream"
)

// serveDuplex takes over the request's connection for an append stream. End cancels the request's context.
// The node reads only the message that it has quota for, so there are no unread bytes to count.
func (s *server) serveDuplex(mux *http.ServeMux, w http.ResponseWriter, r *http.Request, quota frameQuota, end context.CancelCauseFunc) error {
	ctx := r.Context()
	s.connLimiter.duplexes.Add(1)
	defer s.connLimiter.duplexes.Done()
	call, err := packstream.AcceptDuplex(w, r, end)
	if err != nil {
		return err
	}
	defer s.connLimiter.onState(ctx.Value(connKey{}).(net.Conn), http.StateClosed) // the web server no longer watches it
	defer call.Close()
	context.AfterFunc(ctx, func() { time.AfterFunc(shutdownGrace, call.Close) }) // the client has that long to hear why

	call.Request.Body = &framedBody{Reader: call.Request.Body, Closer: call.Request.Body, quota: quota}
	timed := &timedWriter{ResponseWriter: call, control: http.NewResponseController(call), timeout: s.stallTimeout}
	_ = s.handle(mux, timed, call.Request) // a key that has just been barred is told so when it comes back
	end(nil)
	call.Finish()
	return nil
}
