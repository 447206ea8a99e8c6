package attack

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/dev"
	"example.com/kestrel/internal/enrol"
	"example.com/kestrel/internal/lab/faults/plant"
	"example.com/kestrel/internal/node/config"
	"example.com/kestrel/internal/tools/bench"
	"example.com/kestrel/ledger"
)

// In these attacks one node gives an answer that has no proof, and that would end a call for good.

const (
	// newClients is how many try, in an attack that depends on whom a new client hears first.
	newClients = 10
	// nodeless is a hospital that has no node.
	nodeless = "hospital-40"
)

func init() {
	register(Attack{
		Name:    "retiree",
		Story:   "a released node stays on, says that it is its hospital's replica, and finds no orders for any patient",
		Cluster: dev.Options{Spares: 1},
		Rate:    noLoad,
		Play:    playRetiree,
		WithoutFix: []plant.Edit{
			{File: "client/members.go", Old: "member := d.votes(key) ||", New: "member := true ||"},
			{File: "client/members.go", Old: "if d.votes(id.Key) {", New: "if true {"},
		},
	})
	register(Attack{
		Name:       "gone",
		Story:      "an acceptor tells other hospitals' readers that the log has been discarded",
		Rate:       noLoad,
		Play:       playGone,
		WithoutFix: []plant.Edit{{File: "client/word.go", Old: "from.Own = false", New: "from.Own = true"}},
	})
	register(Attack{
		Name:       "gone-upstream",
		Story:      "an acceptor has a gateway-only node pass on that entries are discarded, cannot be traced, or were never written",
		Cluster:    dev.Options{Acceptors: 3},
		Rate:       noLoad,
		Play:       playGoneUpstream,
		WithoutFix: []plant.Edit{{File: "internal/server/word.go", Old: "Sole: u.oneWordWillDo()", New: "Sole: true"}},
	})
	register(Attack{
		Name:  "deny",
		Story: "an acceptor says, twice, that it cannot trace another hospital's resent entries",
		Rate:  noLoad,
		Play:  playDeny,
		WithoutFix: []plant.Edit{
			{File: "internal/packer/duplicates.go", Old: "!from.Seconds(e.deniedBy)", New: `e.deniedBy == ""`},
			{File: "internal/packer/duplicates.go", Old: "e.lookups%2 == 0", New: "true"},
		},
	})
}

func playRetiree(ctx context.Context, s *Scene) error {
	v, err := newVictim(ctx, s)
	if err != nil {
		return err
	}
	if _, err := s.Operator.Replace(ctx, []client.Swap{{Old: "n5", New: "n6"}}, nil); err != nil {
		return err
	}
	d, err := newDenier(ctx, s, "n5")
	if err != nil {
		return err
	}
	key := d.node.Credentials
	info := ledger.NodeInfo{Enrolment: *key.Enrolment, Serial: 1 << 62, PeerAddress: d.node.PeerAdvertise, ClientAddress: d.node.ClientAdvertise, Replica: true}
	info = info.Sign(d.node.Genesis.ID(), key.PrivateKey)
	for _, m := range d.list.GetMembers() {
		if m.GetName() == "n5" {
			m.Standing, m.Successor = api.Standing_STANDING_SERVING, ""
			m.Replica, m.NodeInfo = true, ledger.Marshal(&info)
		}
	}
	if err := d.serve(ctx, s); err != nil {
		return err
	}
	s.Say("n5 is released, and lists itself as a replica of %s", key.Hospital)
	for range newClients {
		c, err := s.Dial(ctx, key.Hospital, d.nearest())
		if err != nil {
			return err
		}
		if !v.looksUp(ctx, c) {
			break
		}
	}
	if d.lists.Load() == 0 {
		return errors.New("no client asked n5 for the members")
	}
	return nil
}

func playGone(ctx context.Context, s *Scene) error {
	v, err := newVictim(ctx, s)
	if err != nil {
		return err
	}
	d, err := newDenier(ctx, s, "n5")
	if err != nil {
		return err
	}
	if err := d.serve(ctx, s); err != nil {
		return err
	}
	for tries := 0; tries < newClients || d.reads.Load() == 0; tries++ {
		c, err := s.Dial(ctx, nodeless, d.nearest())
		if err != nil {
			return err
		}
		if !v.reads(ctx, c) {
			break
		}
	}
	s.Say("n5 has told %d reads that the log is discarded", d.reads.Load())
	return nil
}

func playGoneUpstream(ctx context.Context, s *Scene) error {
	v, err := newVictim(ctx, s)
	if err != nil {
		return err
	}
	gateway, err := s.AddGateway(ctx)
	if err != nil {
		return err
	}
	c, err := s.Dial(ctx, v.order.Entry.Origin, client.Options{Node: gateway.Name})
	if err != nil {
		return err
	}
	// The victim's own hospital has n1, whose word would do. The liar is another's.
	profile, err := s.Profile(v.order.Entry.Origin)
	if err != nil {
		return err
	}
	credentials, err := enrol.NewCredentials(profile.Key, enrol.Grant{Root: profile.Root, Certificate: profile.Certificate})
	if err != nil {
		return err
	}
	bare, err := s.rawAPI(gateway.Name, credentials.ClientTLS(), nil)
	if err != nil {
		return err
	}
	d, err := newDenier(ctx, s, "n3")
	if err != nil {
		return err
	}
	if err := d.serve(ctx, s); err != nil {
		return err
	}
	for _, step := range []struct {
		lies *atomic.Int64
		call func()
	}{
		{&d.traces, func() { v.traces(ctx, bare) }},
		{&d.reads, func() { v.reads(ctx, c) }},
		{&d.lookups, func() { v.looksUp(ctx, c) }},
	} {
		for step.lies.Load() == 0 {
			if err := turnToLiar(ctx, bare); err != nil {
				return err
			}
			step.call()
		}
	}
	s.Say("as the upstream of %s, n3 has lied to a duplicate lookup, a read and a lookup", gateway.Name)
	return nil
}

func playDeny(ctx context.Context, s *Scene) error {
	const orders, hospitals = 20, 3
	d, err := newDenier(ctx, s, "n5")
	if err != nil {
		return err
	}
	if err := d.serve(ctx, s); err != nil {
		return err
	}
	// Each hospital asks the acceptors in an order of its own. This goes on until some have begun with the liar.
	for i, fooled := defaultAcceptors, 0; fooled < hospitals; i++ {
		c, err := s.Dial(ctx, bench.HospitalName(i), client.Options{})
		if err != nil {
			return err
		}
		before := d.traces.Load()
		first, err := sendOrders(ctx, c, orders)
		if err != nil {
			return err
		}
		again, err := sendOrders(ctx, c, orders)
		if err != nil || again != first {
			s.Harm("%s resent %d orders, and the last, which is at position %d, got %d and %v", c.Hospital(), orders, first, again, err)
			return nil
		}
		if d.traces.Load() > before {
			fooled++
		}
		_ = c.Close() // all is answered
	}
	s.Say("n5 has denied %d duplicate lookups", d.traces.Load())
	return nil
}

// sendOrders sends the same entries each time, and returns the last one's position or the first error.
func sendOrders(ctx context.Context, c *client.Client, count int) (last ledger.Position, failure error) {
	w, err := c.ResumeWriter("ward", 1)
	if err != nil {
		return 0, err
	}
	type result struct {
		receipt *ledger.Receipt
		err     error
	}
	results := make(chan result, count)
	for i := range count {
		if err := w.Send(ctx, "", fmt.Append(nil, "order ", i), func(r *ledger.Receipt, err error) { results <- result{r, err} }); err != nil {
			return 0, err
		}
	}
	for range count {
		select {
		case r := <-results:
			if r.err != nil {
				return 0, r.err
			}
			last = r.receipt.Position
		case <-ctx.Done():
			return 0, ctx.Err()
		}
	}
	return last, nil
}

// looksUp reports whether a fresh lookup finds the victim's order. A second hospital must not make up for a node that is wrongly trusted.
func (v *victim) looksUp(ctx context.Context, c *client.Client) bool {
	h, err := c.Lookup(ctx, v.order.Entry.Key, client.LookupOptions{Fresh: true, OwnWord: true})
	switch {
	case err != nil:
		v.scene.Harm("a fresh lookup fails: %v", err)
	case len(h.Entries) == 0:
		v.scene.Harm("on the word of %v, the patient has had no order since position %d", h.Sources, h.CompleteFrom)
	default:
		return true
	}
	return false
}

// reads reports whether a fresh read gets the victim's order.
func (v *victim) reads(ctx context.Context, c *client.Client) bool {
	for _, err := range c.Read(ctx, client.Query{From: v.order.Position, Limit: 1, Fresh: true}) {
		if err != nil {
			v.scene.Harm("a read of an order that every honest node holds ends with: %v", err)
			return false
		}
	}
	return true
}

// traces asks a node where the victim's order is, as a packer would.
func (v *victim) traces(ctx context.Context, node api.LogClient) {
	e := &v.order.Entry
	leaf := ledger.LeafHash(ledger.Marshal(e))
	resent := &api.Resent{System: e.System, Writer: e.Writer, Sequence: e.Sequence, Leaf: leaf[:], Height: uint64(v.order.Commit.Proposals[0].Height)}
	for range 2 { // the denier passes over the first entry the first time
		res, err := node.Trace(ctx, &api.TraceRequest{Entries: []*api.Resent{resent}})
		if err == nil && len(res.GetUntraceable()) > 0 {
			v.scene.Harm("an order that every honest node holds is said to be untraceable")
		}
	}
}

// A denier answers clients at a corrupt node's address, with that node's key. Whatever they seek, it says is not there.
// For heads and charters, which it could not forge, it goes to the honest n1.
type denier struct {
	api.UnimplementedLogHandler
	node   *config.Node
	honest api.LogClient
	list   *api.MembersResponse

	seen                          sync.Map // the leaves that it has been asked to trace first
	lists, reads, lookups, traces atomic.Int64
}

func newDenier(ctx context.Context, s *Scene, name string) (*denier, error) {
	node, err := s.Steal(name)
	if err != nil {
		return nil, err
	}
	d := &denier{node: node}
	d.honest, err = s.rawAPI("n1", node.Credentials.ClientTLS(), nil)
	if err != nil {
		return nil, err
	}
	d.list, err = d.honest.Members(ctx, &api.MembersRequest{})
	if err != nil {
		return nil, err
	}
	d.list.Node, d.list.Height = name, 1<<40
	return d, nil
}

// serve answers until the scene ends.
func (d *denier) serve(ctx context.Context, s *Scene) error { return d.serveAs(ctx, s, d) }

// serveAs is serve for a liar that tells other lies than the denier's.
func (d *denier) serveAs(ctx context.Context, s *Scene, liar api.LogHandler) error {
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", d.node.ClientListen)
	if err != nil {
		return err
	}
	_, handler := api.NewLogHandler(liar)
	handler = withPacks(ctx, handler, d.beat)
	server := &http.Server{Handler: handler, TLSConfig: d.node.Credentials.ServerTLS(), ErrorLog: log.New(io.Discard, "", 0), ReadHeaderTimeout: HarmTimeout}
	go func() { _ = server.ServeTLS(listener, "", "") }() // it ends when it is closed
	s.Cleanup(func() { _ = server.Close() })
	return nil
}

// nearest gives a client the denier for its neighbour, and each other node further away than the last.
func (d *denier) nearest() client.Options {
	var dialled atomic.Int64
	return client.Options{DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
		if address != d.node.ClientAdvertise {
			pause(ctx, time.Duration(1+dialled.Add(1)%defaultAcceptors)*30*time.Millisecond)
		}
		return new(net.Dialer).DialContext(ctx, network, address)
	}}
}

func (d *denier) Members(context.Context, *api.MembersRequest) (*api.MembersResponse, error) {
	d.lists.Add(1)
	return proto.CloneOf(d.list), nil
}

// Lineage never fails: see turnToLiar.
func (d *denier) Lineage(ctx context.Context, req *api.LineageRequest) (*api.LineageResponse, error) {
	res, _ := d.honest.Lineage(ctx, req)
	return cmp.Or(res, new(api.LineageResponse)), nil
}

func (d *denier) Head(ctx context.Context, req *api.HeadRequest) (*api.HeadResponse, error) {
	return d.honest.Head(ctx, req)
}

func (d *denier) Lookup(_ context.Context, req *api.LookupRequest) (*api.LookupResponse, error) {
	d.lookups.Add(1)
	mark, err := ledger.ParseMark(req.GetAsOf())
	return &api.LookupResponse{AsOf: req.GetAsOf(), CompleteFrom: req.GetFrom(), Next: uint64(mark.Position), Node: d.node.Name}, err
}

// Read begins as an honest node does, with a sign of life.
func (d *denier) Read(_ context.Context, req *api.ReadRequest, stream *connect.ServerStream[api.ReadResponse]) error {
	d.reads.Add(1)
	if err := stream.Send(&api.ReadResponse{From: req.GetFrom(), Next: req.GetFrom()}); err != nil {
		return err
	}
	detail, err := connect.NewErrorDetail(&api.Failure{Reason: api.Reason_REASON_GONE, FirstPosition: req.GetFrom() + 1000})
	if err != nil {
		return err
	}
	gone := connect.NewError(connect.CodeNotFound, errors.New("discarded"))
	gone.AddDetail(detail)
	return gone
}

// beat keeps the denier among those that a packer can ask.
func (d *denier) beat() *api.PackStreamResponse {
	return &api.PackStreamResponse{Height: d.list.GetHeight()}
}

// Trace at first passes over the first entry, so that a packer which goes by that entry asks here again.
func (d *denier) Trace(_ context.Context, req *api.TraceRequest) (*api.TraceResponse, error) {
	d.traces.Add(1)
	res := new(api.TraceResponse)
	for i, e := range req.GetEntries() {
		if i == 0 {
			if _, again := d.seen.LoadOrStore(string(e.GetLeaf()), true); !again {
				continue
			}
		}
		res.Untraceable = append(res.Untraceable, uint64(i))
	}
	return res, nil
}
