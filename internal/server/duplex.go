package server

import (
	"context"
	"errors"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"example.com/kestrel/internal/await"
	"example.com/kestrel/internal/packer/packstream"
)

// serveDuplex takes over the request's connection for an append stream. End cancels the request's context.
// The node reads only the message that it has quota for, so there are no unread bytes to count.
func (s *gate) serveDuplex(mux *http.ServeMux, w http.ResponseWriter, r *http.Request, quota frameQuota, end context.CancelCauseFunc) error {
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

	body := &watchedBody{framedBody: framedBody{Reader: call.Request.Body, Closer: call.Request.Body, quota: quota}}
	go body.endIfStalled(ctx, s.stallTimeout, end)
	call.Request.Body = body
	timed := &timedWriter{ResponseWriter: call, control: http.NewResponseController(call), timeout: s.stallTimeout}
	_ = s.handle(mux, timed, call.Request) // a key that has just been barred is told so when it comes back
	end(nil)
	call.Finish()
	return nil
}

var errStalled = errors.New("the rest of a message did not come")

// A watchedBody finds a client that has frozen inside a message, and so would keep the message's
// quota and the stream's place for good. HTTP/2 finds one by its pings.
type watchedBody struct {
	framedBody
	waitingSince atomic.Pointer[time.Time] // nil unless a read waits for more of a message
}

func (b *watchedBody) Read(p []byte) (int, error) {
	if b.left > 0 {
		b.waitingSince.Store(new(time.Now()))
		defer b.waitingSince.Store(nil)
	}
	return b.framedBody.Read(p)
}

// endIfStalled polls, because a deadline would cost a timer for each message.
func (b *watchedBody) endIfStalled(ctx context.Context, timeout time.Duration, end context.CancelCauseFunc) {
	const looks = 8 // in each timeout
	for await.Sleep(ctx, timeout/looks) {
		if since := b.waitingSince.Load(); since != nil && time.Since(*since) > timeout {
			end(errStalled)
		}
	}
}
