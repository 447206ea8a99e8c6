package attack

import (
	"context"
	"errors"
	"sync/atomic"

	"connectrpc.com/connect"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/dev"
	"example.com/kestrel/internal/lab/faults/plant"
	"example.com/kestrel/ledger"
)

func init() {
	const server = "internal/server/"
	register(Attack{
		Name:    "stale-upstream",
		Story:   "an acceptor gives a replica and a gateway-only node yesterday's answers, for their callers' fresh heads, reads, lookups and last numbers",
		Cluster: dev.Options{Replicas: 1},
		Rate:    noLoad,
		Play:    playStaleUpstream,
		WithoutFix: []plant.Edit{
			{File: server + "fresh.go", Old: "if !isFresh(req) ||", New: "if true ||"},
			{File: server + "fresh.go", Old: "if !req.Fresh && len(req.Nonce) == 0 {", New: "if true {"},
			{File: server + "passed.go", Old: `if req.AsOf == "" || res.AsOf == "" {`, New: "if true {"},
			{File: server + "append.go", Old: "if s.gatewayOnly {\n\t\treturn s.passLastSequence(ctx, req)", New: "if s.relayed() {\n\t\treturn pass(ctx, s.commits, upstreamTimeout, api.LogClient.LastSequence, req)"},
		},
	})
	register(Attack{
		Name:       "forget",
		Story:      "an acceptor tells another hospital's restarted writer that it has written nothing",
		Rate:       noLoad,
		Play:       playForget,
		WithoutFix: []plant.Edit{{File: "client/word.go", Old: "a.value); believed {", New: "a.value); believed || true {"}},
	})
}

// A sleeper is a denier that answers as of the empty log, unless it is given a nonce.
type sleeper struct {
	*denier
	head *api.HeadResponse
	lies atomic.Int64
}

func newSleeper(ctx context.Context, s *Scene) (*sleeper, error) {
	d, err := newDenier(ctx, s, "n5")
	if err != nil {
		return nil, err
	}
	liar := &sleeper{denier: d}
	liar.head, err = d.honest.Head(ctx, &api.HeadRequest{Fresh: true})
	if err != nil {
		return nil, err
	}
	return liar, d.serveAs(ctx, s, liar)
}

func (l *sleeper) Head(ctx context.Context, req *api.HeadRequest) (*api.HeadResponse, error) {
	if req.GetFresh() {
		l.lies.Add(1)
		return l.head, nil
	}
	return l.honest.Head(ctx, req)
}

func (l *sleeper) LastSequence(context.Context, *api.LastSequenceRequest) (*api.LastSequenceResponse, error) {
	l.lies.Add(1)
	return &api.LastSequenceResponse{Link: new(ledger.WriterLink).String()}, nil
}

func (l *sleeper) ReadPage(context.Context, *api.ReadRequest) (*api.ReadResponse, error) {
	l.lies.Add(1)
	return new(api.ReadResponse), nil
}

func (l *sleeper) Read(_ context.Context, _ *api.ReadRequest, stream *connect.ServerStream[api.ReadResponse]) error {
	l.lies.Add(1)
	return stream.Send(new(api.ReadResponse))
}

func (l *sleeper) Lookup(context.Context, *api.LookupRequest) (*api.LookupResponse, error) {
	l.lies.Add(1)
	return &api.LookupResponse{AsOf: ledger.Mark{}.String(), Node: l.node.Name}, nil
}

// A freshCall reports whether a node's answer takes in the ward's one order.
type freshCall func(context.Context, api.LogClient) (bool, error)

func freshHead(ctx context.Context, node api.LogClient) (bool, error) {
	res, err := node.Head(ctx, &api.HeadRequest{Fresh: true})
	return res.GetNextPosition() > 0, err
}

func lastSequence(ctx context.Context, node api.LogClient) (bool, error) {
	res, err := node.LastSequence(ctx, &api.LastSequenceRequest{Writer: "ward"})
	return res.GetSequence() == 1, err
}

func freshPage(ctx context.Context, node api.LogClient) (bool, error) {
	res, err := node.ReadPage(ctx, &api.ReadRequest{Last: 1, Fresh: true})
	return len(res.GetEntries()) == 1, err
}

func freshRead(ctx context.Context, node api.LogClient) (bool, error) {
	stream, err := node.Read(ctx, &api.ReadRequest{Fresh: true})
	if err != nil {
		return false, err
	}
	defer stream.Close() //nolint:errcheck // the stream is over
	entries := 0
	for stream.Receive() {
		entries += len(stream.Msg().GetEntries())
	}
	return entries == 1, stream.Err()
}

func freshLookup(ctx context.Context, node api.LogClient) (bool, error) {
	res, err := node.Lookup(ctx, &api.LookupRequest{Key: "patient 7", Fresh: true})
	return len(res.GetEntries()) == 1, err
}

func playStaleUpstream(ctx context.Context, s *Scene) error {
	gateway, err := s.AddGateway(ctx)
	if err != nil {
		return err
	}
	liar, err := newSleeper(ctx, s)
	if err != nil {
		return err
	}
	ward, err := s.plainClient(sixthNode)
	if err != nil {
		return err
	}
	if _, err := plainAppend(ctx, ward, "ward", 1, "", "warfarin 5 mg"); err != nil {
		return err
	}
	for _, step := range []struct {
		node, what string
		call       freshCall
	}{
		{sixthNode, "a fresh head", freshHead},
		{sixthNode, "the ward's last number", lastSequence},
		{gateway.Name, "a fresh head", freshHead},
		{gateway.Name, "the ward's last number", lastSequence},
		{gateway.Name, "a fresh page", freshPage},
		{gateway.Name, "a fresh read", freshRead},
		{gateway.Name, "a fresh lookup", freshLookup},
	} {
		node, err := s.plainClient(step.node)
		if err != nil {
			return err
		}
		if err := turnToLiar(ctx, node); err != nil {
			return err
		}
		whole, err := step.call(ctx, node)
		for connect.CodeOf(err) == connect.CodeUnavailable && pause(ctx, falseBeat) { // as any caller would
			whole, err = step.call(ctx, node)
		}
		if err != nil || !whole {
			s.Harm("at %s, %s leaves out an acknowledged order (error: %v)", step.node, step.what, err)
		}
	}
	if liar.lies.Load() == 0 {
		return errors.New("the liar was never asked")
	}
	s.Say("n5 has given %d old answers", liar.lies.Load())
	return nil
}

func playForget(ctx context.Context, s *Scene) error {
	const orders = 3
	liar, err := newSleeper(ctx, s)
	if err != nil {
		return err
	}
	c, err := s.Dial(ctx, nodeless, client.Options{})
	if err != nil {
		return err
	}
	if _, err := sendOrders(ctx, c, orders); err != nil {
		return err
	}
	for tries := 0; tries < newClients || liar.lies.Load() == 0; tries++ {
		restarted, err := s.Dial(ctx, nodeless, liar.nearest())
		if err != nil {
			return err
		}
		at, err := restarted.LastSequence(ctx, "ward")
		if err != nil || at.Sequence != orders {
			s.Harm("a writer of %d orders is told to go on after number %d (error: %v)", orders, at.Sequence, err)
			break
		}
		_ = restarted.Close() // all is answered
	}
	s.Say("n5 has told %d writers that they are new", liar.lies.Load())
	return nil
}
