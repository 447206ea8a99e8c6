package server

import (
	"context"
	"errors"
	"io"
	"sync"
	"time"

	"connectrpc.com/connect"

	"example.com/kestrel/internal/api"
)

// A proxy carries one client's append stream upstream. To leave an acceptor that is being replaced,
// or to go home, later entries take a new leg while the old one answers the earlier. Nothing is resent.
type proxy struct {
	upstream *upstream
	replies  chan reply

	mu     sync.Mutex // held while sending
	leg    *leg
	sent   uint64 // entries
	closed bool   // by the client
}

// A leg is an append stream to one acceptor.
type leg struct {
	*connect.BidiStreamForClientSimple[api.AppendStreamRequest, api.AppendStreamResponse]
	to *acceptor
}

// A reply is a leg's response, with the client's indexes, or its end.
type reply struct {
	*api.AppendStreamResponse
	from *acceptor
	err  error
}

func (f forwarder) AppendStream(ctx context.Context, client *appendStream) error {
	if !f.passesAppends(ctx) {
		return f.server.AppendStream(ctx, client)
	}
	return f.use(ctx, func(ctx context.Context) error {
		c := &proxy{upstream: f.upstream, replies: make(chan reply, 1)}
		first, err := c.open(ctx)
		if err != nil {
			return err
		}
		// These goroutines end with the call, which ends ctx and closes the request's body.
		c.leg = first
		go c.receive(ctx, first, 0)
		go c.send(ctx, client)
		return c.answer(ctx, client, first.to)
	})
}

func (c *proxy) open(ctx context.Context) (*leg, error) {
	return forward(ctx, c.upstream, upstreamTimeout, openLeg)
}

func openLeg(ctx context.Context, a *acceptor) (*leg, error) {
	call, err := a.AppendStream(ctx)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { _, _ = call.CloseRequest(), call.CloseResponse() })
	_, err = call.Receive() // a gateway begins with a sign of life
	return &leg{call, a}, err
}

// answer returns when every leg has ended, or one has failed. The client then sends again what is unanswered.
func (c *proxy) answer(ctx context.Context, client *appendStream, last *acceptor) error {
	silence := time.NewTimer(leaderlessTimeout)
	defer silence.Stop()
	err, movedAt := client.Send(&api.AppendStreamResponse{}), time.Now()
	for legs := 1; err == nil && legs > 0; silence.Reset(leaderlessTimeout) {
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-silence.C:
			err, _ = c.upstream.judge(last, errors.New("it fell silent"))
		case r := <-c.replies:
			switch {
			case ctx.Err() != nil: // the client has gone, and no acceptor is to blame
				return context.Cause(ctx)
			case r.from == nil:
				err = r.err
			case errors.Is(r.err, io.EOF):
				legs--
			case r.err != nil:
				err, _ = c.upstream.judge(r.from, r.err)
			case r.GetLeaving():
				legs, movedAt = legs+1, time.Now()
				c.upstream.leave(r.from)
				go c.moveOn(ctx)
			default:
				last, err = r.from, client.Send(r.AppendStreamResponse)
			}
			if legs == 1 && r.err == nil && time.Since(movedAt) > c.upstream.awayFor {
				movedAt = time.Now()
				if home := c.upstream.home(); home.Contact != last.Contact {
					legs++
					go c.moveHome(ctx, home)
				}
			}
		}
	}
	return err
}

func (c *proxy) post(ctx context.Context, r reply) {
	select {
	case c.replies <- r:
	case <-ctx.Done():
	}
}

func (c *proxy) send(ctx context.Context, client *appendStream) {
	for {
		req, err := client.Receive()
		if err != nil && !errors.Is(err, io.EOF) {
			c.post(ctx, reply{err: err})
			return
		}
		c.mu.Lock()
		c.closed = err != nil
		if c.closed {
			_ = c.leg.CloseRequest() // receive learns of any failure
		} else if c.upstream.barred(c.leg.to.Key) {
			err = errBarred
			c.post(ctx, reply{from: c.leg.to, err: err})
		} else {
			c.sent += uint64(len(req.Entries))
			err = c.leg.Send(req)
		}
		c.mu.Unlock()
		if err != nil {
			return
		}
	}
}

func (c *proxy) moveOn(ctx context.Context) {
	if next, err := c.open(ctx); err == nil {
		c.move(ctx, next)
	} else {
		c.post(ctx, reply{err: err})
	}
}

func (c *proxy) moveHome(ctx context.Context, home *acceptor) {
	if next := c.upstream.goHome(ctx, home); next != nil {
		c.move(ctx, next)
	} else {
		c.post(ctx, reply{from: home, err: io.EOF}) // a leg that never began
	}
}

func (c *proxy) move(ctx context.Context, next *leg) {
	c.mu.Lock()
	_ = c.leg.CloseRequest() // receive learns of any failure
	c.leg = next
	if c.closed {
		_ = next.CloseRequest()
	}
	base := c.sent
	c.mu.Unlock()
	c.receive(ctx, next, base)
}

// receive passes on the replies of a leg whose first entry has the index base on the client's stream.
func (c *proxy) receive(ctx context.Context, l *leg, base uint64) {
	for ctx.Err() == nil {
		res, err := l.Receive()
		for _, ack := range res.GetAcknowledgements() {
			for i := range ack.Indexes {
				ack.Indexes[i] += base
			}
		}
		for _, refusal := range res.GetRefusals() {
			refusal.Index += base
		}
		c.post(ctx, reply{AppendStreamResponse: res, from: l.to, err: err})
		if err != nil {
			return
		}
	}
}
