package server

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net/http"
	"sync"
	"time"

	"connectrpc.com/connect"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/gateway"
	"example.com/kestrel/ledger"
)

var errNoLog = errors.New("this node is a gateway only: ask one that holds the log")

// A forwarder is a server that passes on what its node cannot answer, or only
// late. Whatever comes back, the client checks it as it would from any node.
type forwarder struct{ *server }

func (s *server) relayed() bool { return s.gatewayOnly || s.node.Status().Relayed }

// passesAppends reports whether the caller's appends go upstream, and not to this node's gateway.
func (s *server) passesAppends(ctx context.Context) bool { return s.relayed() || !s.speaksFor(ctx) }

// pass makes a call that has one response upstream.
func pass[Req, Res any](ctx context.Context, s *server, patience time.Duration, method func(api.LogClient, context.Context, *Req) (*Res, error), req *Req) (res *Res, err error) {
	err = s.use(ctx, func(ctx context.Context) error {
		res, err = forward(ctx, s.upstream, patience, func(ctx context.Context, a *acceptor) (*Res, error) { return method(a, ctx, req) })
		return err
	})
	return res, err
}

// confirmed has an acceptor judge the caller's key first, if this node has no roster to do it by.
func (s *server) confirmed(handler http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if s.gatewayOnly {
			if _, err := pass(r.Context(), s, upstreamPatience, api.LogClient.Members, &api.MembersRequest{}); err != nil {
				_ = connect.NewErrorWriter().Write(w, r, err) // it fails only if the client has gone
				return
			}
		}
		handler(w, r)
	}
}

// barrier is the gateway's Barrier, by way of the upstream's if there is one.
func (s *server) barrier(ctx context.Context) (*gateway.Head, error) {
	if s.gatewayOnly {
		return nil, errNoLog
	} else if !s.relayed() {
		return s.gateway.Barrier(ctx)
	}
	height, err := forward(ctx, s.upstream, upstreamPatience, func(ctx context.Context, a *acceptor) (ledger.Height, error) {
		var commit ledger.Commit
		res, err := a.Head(ctx, &api.HeadRequest{Fresh: true})
		if err == nil {
			err = ledger.Unmarshal(res.GetCommit(), &commit)
		}
		return commit.Certificate.Tip.Height, err
	})
	for err == nil {
		head := s.gateway.Head()
		if head.Height >= height {
			return head, nil
		}
		select {
		case <-head.Moved():
		case <-ctx.Done():
			err = context.Cause(ctx)
		}
	}
	return nil, err
}

func (f forwarder) Append(ctx context.Context, req *api.AppendRequest) (*api.AppendResponse, error) {
	if !f.passesAppends(ctx) {
		return f.server.Append(ctx, req)
	}
	return pass(ctx, f.server, upstreamPatience, api.LogClient.Append, req)
}

func (f forwarder) Head(ctx context.Context, req *api.HeadRequest) (*api.HeadResponse, error) {
	if !f.gatewayOnly && (!req.Fresh || !f.relayed()) || f.halted() {
		return f.server.Head(ctx, req)
	}
	if exhibit, err := f.compare(req.Seen); err != nil || exhibit != nil { // this node's branch may not be the upstream's
		return &api.HeadResponse{Exhibit: exhibit}, err
	}
	return pass(ctx, f.server, upstreamPatience, api.LogClient.Head, req)
}

// Lineage may be asked for the charter of a receipt that has outrun the relay.
func (f forwarder) Lineage(ctx context.Context, req *api.LineageRequest) (*api.LineageResponse, error) {
	if !f.gatewayOnly {
		if res, err := f.server.Lineage(ctx, req); err == nil || !f.passesAppends(ctx) || f.node.Status().Released() {
			return res, err
		}
	}
	return pass(ctx, f.server, upstreamPatience, api.LogClient.Lineage, req)
}

func (f forwarder) Members(ctx context.Context, req *api.MembersRequest) (*api.MembersResponse, error) {
	if !f.gatewayOnly {
		return f.server.Members(ctx, req)
	}
	res, err := pass(ctx, f.server, upstreamPatience, api.LogClient.Members, req)
	if err == nil {
		res.Node = f.credentials.Name
	}
	return res, err
}

// Status needs the leader's verdict on this moment, which the relay would bring too late.
func (f forwarder) Status(ctx context.Context, req *api.StatusRequest) (*api.StatusResponse, error) {
	if !f.relayed() {
		return f.server.Status(ctx, req)
	}
	const patience = statusTimeout + verdictTimeout + upstreamPatience
	asking, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	res, err := pass(asking, f.server, patience, api.LogClient.Status, req)
	if connect.CodeOf(err) == connect.CodePermissionDenied {
		return nil, err
	} else if err != nil {
		return f.server.Status(ctx, req)
	}
	res.Node, res.Bid = f.credentials.Name, nil
	res.Problems = append(res.Problems, ownProblems(f.node.Status())...)
	return res, nil
}

func (f forwarder) Report(ctx context.Context, req *api.ReportRequest) (*api.ReportResponse, error) {
	if !f.gatewayOnly {
		return f.server.Report(ctx, req)
	}
	return pass(ctx, f.server, upstreamPatience, api.LogClient.Report, req)
}

func (f forwarder) Receipt(ctx context.Context, req *api.ReceiptRequest) (*api.ReceiptResponse, error) {
	if !f.gatewayOnly {
		return f.server.Receipt(ctx, req)
	}
	return pass(ctx, f.server, logTimeout, api.LogClient.Receipt, req)
}

func (f forwarder) ReadPage(ctx context.Context, req *api.ReadRequest) (*api.ReadResponse, error) {
	if !f.gatewayOnly {
		return f.server.ReadPage(ctx, req)
	}
	return pass(ctx, f.server, logTimeout, api.LogClient.ReadPage, req)
}

func (f forwarder) Read(ctx context.Context, req *api.ReadRequest, client *connect.ServerStream[api.ReadResponse]) error {
	if !f.gatewayOnly {
		return f.server.Read(ctx, req, client)
	}
	return f.use(ctx, func(ctx context.Context) error {
		var from *acceptor
		call, err := forward(ctx, f.upstream, upstreamPatience, func(ctx context.Context, a *acceptor) (*connect.ServerStreamForClient[api.ReadResponse], error) {
			call, err := a.Read(ctx, req)
			if from = a; err == nil && !call.Receive() {
				err = cmp.Or(call.Err(), io.ErrUnexpectedEOF)
			}
			return call, err
		})
		if err != nil {
			return err
		}
		defer call.Close() //nolint:errcheck // the stream is over
		for more := true; more; more = call.Receive() {
			if err := client.Send(call.Msg()); err != nil {
				return err
			}
		}
		if call.Err() == nil || ctx.Err() != nil {
			return context.Cause(ctx)
		}
		err, _ = f.upstream.judge(from, call.Err())
		return err
	})
}

// A conduit carries one client's append stream upstream. When an acceptor says
// that it is leaving or behind, later entries take a new leg while it answers the earlier ones.
type conduit struct {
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
	from  *acceptor
	err   error
	leave bool // in place of a response: it is time for a new leg
}

// minLegTime keeps acceptors that are behind by turns from moving a stream to and fro.
const minLegTime = 5 * time.Second

func (f forwarder) AppendStream(ctx context.Context, client *appendStream) error {
	if !f.passesAppends(ctx) {
		return f.server.AppendStream(ctx, client)
	}
	return f.use(ctx, func(ctx context.Context) error {
		c := &conduit{upstream: f.upstream, replies: make(chan reply, 1)}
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

func (c *conduit) open(ctx context.Context) (*leg, error) {
	return forward(ctx, c.upstream, upstreamPatience, func(ctx context.Context, a *acceptor) (*leg, error) {
		call, err := a.AppendStream(ctx)
		if err != nil {
			return nil, err
		}
		context.AfterFunc(ctx, func() { _, _ = call.CloseRequest(), call.CloseResponse() })
		_, err = call.Receive() // a gateway begins with a sign of life
		return &leg{call, a}, err
	})
}

// answer returns when every leg has ended, or one has failed. The client then sends again what is unanswered.
func (c *conduit) answer(ctx context.Context, client *appendStream, last *acceptor) error {
	silence := time.NewTimer(leaderlessTimeout)
	defer silence.Stop()
	err := client.Send(&api.AppendStreamResponse{})
	for legs := 1; err == nil && legs > 0; silence.Reset(leaderlessTimeout) {
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-silence.C:
			err, _ = c.upstream.judge(last, errors.New("it fell silent"))
		case r := <-c.replies:
			switch {
			case r.from == nil:
				err = r.err
			case errors.Is(r.err, io.EOF):
				legs--
			case r.err != nil:
				err, _ = c.upstream.judge(r.from, r.err)
			case r.leave:
				legs++
				c.upstream.leave(r.from)
				go c.move(ctx)
			default:
				last, err = r.from, client.Send(r.AppendStreamResponse)
			}
		}
	}
	return err
}

func (c *conduit) post(ctx context.Context, r reply) {
	select {
	case c.replies <- r:
	case <-ctx.Done():
	}
}

func (c *conduit) send(ctx context.Context, client *appendStream) {
	for {
		req, err := client.Receive()
		if err != nil && !errors.Is(err, io.EOF) {
			c.post(ctx, reply{err: err})
			return
		}
		c.mu.Lock()
		if c.closed = err != nil; c.closed {
			_ = c.leg.CloseRequest() // receive learns of any failure
		} else if c.upstream.barred(c.leg.to.key) {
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

func (c *conduit) move(ctx context.Context) {
	next, err := c.open(ctx)
	if err != nil {
		c.post(ctx, reply{err: err})
		return
	}
	c.mu.Lock()
	_ = c.leg.CloseRequest() // receive learns of any failure
	if c.leg = next; c.closed {
		_ = next.CloseRequest()
	}
	base := c.sent
	c.mu.Unlock()
	c.receive(ctx, next, base)
}

// receive passes on the replies of a leg whose first entry is the client's base-th.
func (c *conduit) receive(ctx context.Context, l *leg, base uint64) {
	for opened, left := time.Now(), false; ctx.Err() == nil; {
		res, err := l.Receive()
		if !left && (res.GetLeaving() || res.GetBehind() && time.Since(opened) > minLegTime) {
			left = true
			c.post(ctx, reply{from: l.to, leave: true})
		}
		if res != nil {
			res.Leaving, res.Behind = false, false // the client would take them to be about this node
		}
		for _, ack := range res.GetAcknowledgements() {
			for i := range ack.Indexes {
				ack.Indexes[i] += base
			}
		}
		for _, refusal := range res.GetRefusals() {
			refusal.Index += base
		}
		if c.post(ctx, reply{AppendStreamResponse: res, from: l.to, err: err}); err != nil {
			return
		}
	}
}
