package server

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net/http"
	"time"

	"connectrpc.com/connect"

	"example.com/kestrel/internal/api"
)

var errNoLog = errors.New("this node is a gateway only: ask one that holds the log")

// A forwarder is a server that passes on what its node cannot answer, or only
// late. Whatever comes back, the client checks it as it would from any node.
type forwarder struct{ *server }

func (s *server) relayed() bool { return s.gatewayOnly || s.node.Status().Relayed }

// pass makes a call that has one response upstream.
func pass[Req, Res any](ctx context.Context, s *server, timeout time.Duration, method func(api.LogClient, context.Context, *Req) (*Res, error), req *Req) (res *Res, err error) {
	err = s.use(ctx, func(ctx context.Context) error {
		res, err = forward(ctx, s.upstream, timeout, func(ctx context.Context, a *acceptor) (*Res, error) { return method(a, ctx, req) })
		return err
	})
	return res, err
}

// confirmed has an acceptor judge the caller's key first, if this node has no membership to do it by.
func (s *server) confirmed(handler http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if s.gatewayOnly {
			if _, err := pass(r.Context(), s, upstreamTimeout, api.LogClient.Members, &api.MembersRequest{}); err != nil {
				_ = connect.NewErrorWriter().Write(w, r, err) // it fails only if the client has gone
				return
			}
		}
		handler(w, r)
	}
}

func (f forwarder) Head(ctx context.Context, req *api.HeadRequest) (*api.HeadResponse, error) {
	if !f.gatewayOnly && (!isFresh(req) || !f.relayed()) || f.halted() {
		return f.server.Head(ctx, req)
	}
	seen, err := decodeSeen(req.Seen)
	if exhibit := f.compare(seen); err != nil || exhibit != nil { // this node's branch may not be the upstream's
		return &api.HeadResponse{Exhibit: exhibit}, err
	}
	return pass(ctx, f.server, upstreamTimeout, api.LogClient.Head, req)
}

// Lineage may be asked for the charter of a receipt that has outrun the relay.
func (f forwarder) Lineage(ctx context.Context, req *api.LineageRequest) (*api.LineageResponse, error) {
	if !f.gatewayOnly {
		if res, err := f.server.Lineage(ctx, req); err == nil || !f.relayed() && f.isHome() || f.node.Status().Released() {
			return res, err
		}
	}
	return pass(ctx, f.server, upstreamTimeout, api.LogClient.Lineage, req)
}

func (f forwarder) Members(ctx context.Context, req *api.MembersRequest) (*api.MembersResponse, error) {
	if !f.gatewayOnly {
		return f.server.Members(ctx, req)
	}
	res, err := pass(ctx, f.server, upstreamTimeout, api.LogClient.Members, req)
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
	const timeout = statusTimeout + verdictTimeout + upstreamTimeout
	asking, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	res, err := pass(asking, f.server, timeout, api.LogClient.Status, req)
	if connect.CodeOf(err) == connect.CodePermissionDenied {
		return nil, err
	} else if err != nil {
		return f.server.Status(ctx, req)
	}
	res.Node, res.Campaign = f.credentials.Name, nil
	res.Problems = append(res.Problems, ownProblems(f.node.Status())...)
	return res, nil
}

func (f forwarder) Report(ctx context.Context, req *api.ReportRequest) (*api.ReportResponse, error) {
	if !f.gatewayOnly {
		return f.server.Report(ctx, req)
	}
	return pass(ctx, f.server, upstreamTimeout, api.LogClient.Report, req)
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
		call, err := forward(ctx, f.upstream, upstreamTimeout, func(ctx context.Context, a *acceptor) (*connect.ServerStreamForClient[api.ReadResponse], error) {
			call, err := a.Read(ctx, req)
			from = a
			if err == nil && !call.Receive() {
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
