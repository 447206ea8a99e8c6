package server

import (
	"cmp"
	"context"
	"errors"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/frontend/gateway"
	"example.com/kestrel/internal/frontend/maker"
	"example.com/kestrel/ledger"
)

// These are bytes a second. A home sends on three times what it takes, so six homes share the peak with
// about half of a 180 MB/s link each. The leader's link is for proposals, but on a quiet log it is the quickest home.
const (
	homeCapacity   = 24 << 20
	leaderCapacity = 256 << 10
)

// A home with a thin link or slow holders has less: half as much for each queueStep that its copies wait, up to maxHalvings.
const (
	queueStep   = 25 * time.Millisecond
	maxHalvings = 6
)

// isHome reports whether the node is an acceptor, is to be one, or has just been one.
func (s *server) isHome() bool {
	status := s.node.Status()
	self := status.Membership.Member(status.Seat.Node)
	_, seated := status.Charter.Acceptors.SeatOf(status.Seat.Node)
	return !s.gatewayOnly && (seated || self != nil && (self.Acceptor || self.IsLeaver() && !self.Replica))
}

func (s *server) host() gateway.Host {
	return gateway.Host{Capacity: s.capacity, Barrier: func(ctx context.Context) error {
		_, err := s.barrier(ctx)
		return err
	}}
}

// capacity is 0 unless the node can get a pack listed now, and will be able to for a while.
func (s *server) capacity() uint64 {
	status := s.node.Status()
	halvings := min(max(0, status.CopyQueue/queueStep), maxHalvings)
	switch seat, _ := status.Charter.Acceptors.SeatOf(status.Seat.Node); {
	case seat != status.Seat || status.Leader == (ledger.Seat{}):
		return 0
	case status.Leads():
		return leaderCapacity >> halvings
	}
	return homeCapacity >> halvings
}

func (s *server) PackStream(ctx context.Context, client *connect.BidiStream[api.PackStreamRequest, api.PackStreamResponse]) error {
	return s.use(ctx, func(ctx context.Context) error {
		client := meteredPacks{client, func(cost int) error { return s.meters.appendBytes.spend(ctx, cost) }}
		// A node's maker may know that this spare is a newcomer before the spare does.
		if !s.isHome() && (!callOf(ctx).sender.Node || s.relayed()) {
			return s.passPacks(ctx, client)
		}
		return s.gateway.Serve(ctx, client, s.host(), callOf(ctx).sender.Hospital, func(signer *ledger.Enrolment) error {
			if signer.Key != caller(ctx).Key {
				return invalid("the pack is not signed by %s", caller(ctx).Name)
			}
			return cmp.Or(s.checkKey(ctx), s.checkOrigin(ctx))
		})
	})
}

// passPacks joins a client's stream to one at the upstream. The client's maker has no other home to go to, so it falls to this
// node to leave an acceptor that is silent, has no capacity or gets no pack listed. That ends the stream, as does this
// node's becoming a home. The maker then opens another.
func (s *server) passPacks(ctx context.Context, client gateway.PackStream) error {
	if callOf(ctx).sender.Node {
		return errors.New("this node is no acceptor, as far as it knows")
	}
	ctx, end := context.WithCancelCause(ctx)
	defer end(nil)
	var (
		to  *acceptor
		res *api.PackStreamResponse
	)
	call, err := forward(ctx, s.upstream, upstreamTimeout, func(ctx context.Context, a *acceptor) (call maker.PackStream, err error) {
		if call, err = maker.OpenStream(ctx, a); err == nil {
			to = a
			res, err = call.Receive()
		}
		if err == nil && res.Capacity == 0 {
			err = errNoCapacity
		}
		return call, err
	})
	if err != nil {
		return err
	}
	var unanswered atomic.Int64
	go func() { end(passRequests(client, call, &unanswered)) }() // it ends with the call, which closes the request's body
	useless := time.AfterFunc(uselessAfter, func() { s.upstream.leave(to); end(errNoCapacity) })
	defer useless.Stop()
	for ; err == nil && !s.isHome() && !s.upstream.barred(to.Key); res, err = call.Receive() {
		answers := len(res.Void)
		for _, listed := range res.Listed {
			answers += len(listed.GetPlacements())
		}
		if idle := unanswered.Add(-int64(answers)) == 0 && answers == 0; res.Capacity > 0 && (idle || len(res.Listed) > 0) {
			useless.Reset(uselessAfter)
		}
		res.Capacity = 0 // any true home is better
		if err := client.Send(res); err != nil {
			return err
		}
	}
	if err == nil || ctx.Err() != nil {
		return context.Cause(ctx)
	}
	err, _ = s.upstream.judge(to, err)
	return err
}

// passRequests counts the packs that it passes on. If the upstream fails, it leaves that for the responses to tell.
func passRequests(client gateway.PackStream, upstream maker.PackStream, packs *atomic.Int64) error {
	for {
		req, err := client.Receive()
		if err != nil {
			return err
		}
		if len(req.Header) > 0 {
			packs.Add(1)
		}
		_ = upstream.Send(req)
	}
}

// uselessAfter is well over an idle stream's heartbeat.
const uselessAfter = 2500 * time.Millisecond

var errNoCapacity = errors.New("the acceptor cannot take packs now")

func (s *server) Trace(ctx context.Context, req *api.TraceRequest) (res *api.TraceResponse, err error) {
	id := caller(ctx)
	if len(req.Entries) > api.MaxResponseAnswers {
		return nil, wire(invalid("give at most %d entries", api.MaxResponseAnswers))
	}
	for _, e := range req.Entries {
		if !id.Node && e.GetSystem() != id.Name {
			return nil, wire(invalid("%s may trace only its own entries", id.Name))
		}
	}
	if !s.isHome() {
		return pass(ctx, s, logTimeout, api.LogClient.Trace, req)
	}
	err = s.use(ctx, func(ctx context.Context) error {
		return s.allowance(ctx, traces).during(ctx, func() (err error) {
			res, err = s.gateway.Trace(ctx, id.Hospital, req.Entries)
			return err
		})
	})
	return res, err
}
