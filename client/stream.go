package client

import (
	"context"
	"fmt"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/time/rate"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/frontend/maker"
	"example.com/kestrel/ledger"
)

const (
	// batchBytes is where a request is cut. With the entry that passes it, that
	// is still well below api.MaxRequestBytes.
	batchBytes = 512 << 10
	// A request costs a node far more than an entry does, so requests are paced: twice as fast as a maker's packs.
	requestInterval = 2500 * time.Microsecond
	requestBurst    = 4
	// maxReplies bounds the checked replies that wait for the appender.
	maxReplies = 16
)

// A stream is the way to one maker: that of a node of the client's hospital, or the client's own (sign.go).
type stream struct {
	ctx     context.Context
	node    *node // nil if the client signs
	carrier carrier
	work    chan struct{} // there are unsent entries
	replies chan reply

	// Set by the appender.
	since time.Time
	close context.CancelFunc
}

// A carrier takes entries to a maker, and brings answers back.
type carrier interface {
	send(entries [][]byte) error
	receive() reply
}

// A reply is some answers whose commits and placements are verified, or the stream's end.
type reply struct {
	answers []maker.Answer
	err     error
}

func newStream(ctx context.Context, n *node, c carrier) *stream {
	return &stream{ctx: ctx, node: n, carrier: c, work: make(chan struct{}, 1), replies: make(chan reply, maxReplies)}
}

// send writes at once when idle. Under load, entries gather between requests.
func (s *stream) send(a *appender) {
	var batch [][]byte
	for {
		clear(batch)
		if batch = a.take(s, batch[:0]); len(batch) > 0 {
			if s.carrier.send(batch) != nil {
				return // receive learns why
			}
			continue
		}
		select {
		case <-s.work:
		case <-s.ctx.Done():
			return
		}
	}
}

// take moves the next batch from unsent to sent, unless the appender is leaving s.
func (a *appender) take(s *stream, batch [][]byte) [][]byte {
	a.mu.Lock()
	defer a.mu.Unlock()
	for size, now := 0, time.Now(); a.stream == s && a.next == nil && len(a.unsent) > 0 && size < batchBytes; {
		p := a.unsent[0]
		a.unsent[0], a.unsent = nil, a.unsent[1:]
		if !p.answered { // or its writer has stopped
			a.route.Resent += uint64(min(p.sends, 1))
			p.sends, p.sentAt = p.sends+1, now
			a.sent, batch, size = append(a.sent, p), append(batch, p.encoded), size+len(p.encoded)
		}
	}
	return batch
}

// receive checks signatures, and leaves the paths to the appender, on another core.
func (s *stream) receive(c *Client) {
	for r := (reply{}); r.err == nil; {
		r = s.carrier.receive()
		for i := range r.answers {
			if listed := r.answers[i].Listed; listed != nil && (i == 0 || listed != r.answers[i-1].Listed) && !s.signed(c, listed) {
				if err := c.verifier.lineage.CheckPack(&listed.Pack.PackHeader); err != nil {
					r = reply{err: fmt.Errorf("it sent a bad proof: %w", err)}
					break
				}
			}
		}
		select {
		case s.replies <- r:
		case <-s.ctx.Done():
			return
		}
	}
}

// signed reports whether the client's own maker speaks of a pack under the client's own key. It has then checked all there is to check.
func (s *stream) signed(c *Client, listed *maker.Listed) bool {
	return s.node == nil && listed.Pack.Signer.Key == c.credentials.Key
}

// A nodeCarrier is an append stream to a node of the client's hospital, on a connection of its own.
type nodeCarrier struct {
	ctx    context.Context
	client *Client
	link   link
	call   *connect.BidiStreamForClientSimple[api.AppendStreamRequest, api.AppendStreamResponse]
	pace   *rate.Limiter
}

// openStream succeeds only once the node has shown that it can get something
// committed. So nothing is resent while the cluster as a whole is stalled.
func (c *Client) openStream(ctx context.Context, n *node) (*stream, error) {
	l := c.nodes.linkTo(ctx, n)
	if _, err := c.verifier.end(ctx, l, true); err != nil {
		return nil, err
	}
	call, err := l.AppendStream(ctx)
	if err != nil {
		return nil, callError(err)
	}
	context.AfterFunc(ctx, func() { _, _ = call.CloseRequest(), call.CloseResponse() })
	if _, err := call.Receive(); err != nil { // a node begins with a sign of life
		return nil, callError(err)
	}
	return newStream(ctx, n, &nodeCarrier{ctx, c, l, call, rate.NewLimiter(rate.Every(requestInterval), requestBurst)}), nil
}

func (n *nodeCarrier) send(entries [][]byte) error {
	if err := n.call.Send(&api.AppendStreamRequest{Entries: entries}); err != nil {
		return err
	}
	size := 0
	for _, e := range entries {
		size += len(e)
	}
	if size < batchBytes {
		time.Sleep(n.pace.Reserve().Delay())
	}
	return nil
}

func (n *nodeCarrier) receive() reply {
	response, err := n.call.Receive()
	if err != nil {
		return reply{err: callError(err)}
	}
	if response.GetLeaving() {
		go n.client.askMembers(n.ctx, n.link) //nolint:errcheck // the next refresh would also learn who stays
	}
	answers, err := maker.ReadAcknowledgements(n.ctx, response.GetAcknowledgements(), func(ctx context.Context, commit *ledger.Commit) error {
		return n.client.verifier.check(ctx, n.link, commit)
	})
	if err != nil {
		return reply{err: err}
	}
	for _, refused := range response.GetRefusals() {
		answers = append(answers, maker.Answer{Index: refused.GetIndex(), Err: failureError(refused.GetFailure())})
	}
	return reply{answers: answers}
}
