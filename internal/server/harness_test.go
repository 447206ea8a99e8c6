package server_test

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/consensus/paxos"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/enrol"
	"example.com/kestrel/internal/enrol/enroltest"
	"example.com/kestrel/internal/follow"
	"example.com/kestrel/internal/forkdetector"
	"example.com/kestrel/internal/holder/holdertest"
	"example.com/kestrel/internal/packer/packstream"
	"example.com/kestrel/internal/server"
	"example.com/kestrel/ledger"
)

// A node is a real server and holder, as n1, in front of a fake cluster.
type node struct {
	*testing.T
	leader    *holdertest.Leader
	holder    *holdertest.Follower
	authority *enrol.Authority
	url       string
	certified ledger.Key // in the server's certificate
	stop      context.CancelFunc

	cutOff    atomic.Bool // packs, barriers and requests are lost
	losing    atomic.Bool // packs and barriers are lost, though a leader is heard
	onWake    atomic.Pointer[func()]
	idle      atomic.Bool
	replica   atomic.Bool
	unhealthy atomic.Bool
	requests  atomic.Int64
	requested atomic.Pointer[ledger.AdminRequest] // the last
	vouches   atomic.Int64
	peers     atomic.Pointer[map[ledger.Key]paxos.PeerStatus]
	aloneFrom atomic.Pointer[ledger.Tip]          // the last block that another hospital is known to have
	onStatus  atomic.Pointer[func(*paxos.Status)] // changes each status
}

func start(t *testing.T, adjust ...func(*server.Config)) *node {
	t.Parallel()
	n := &node{T: t, leader: holdertest.NewLeader()}
	n.authority = enroltest.AuthorityOf(t, n.leader.Root)
	n.holder = n.leader.Follow(t, 0)
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	n.must(err)
	n.url = "https://" + listener.Addr().String()
	config := server.Config{
		Credentials: enroltest.Credentials(t, n.authority, enrol.Identity{Name: "n1", Hospital: "north", Node: true}),
		Lineage:     n.leader.Lineage, Holder: n.holder.Holder, Log: n.leader, Barriers: n.holder.Barriers, Node: n, ForkDetector: calm{n}, Logger: slog.New(slog.DiscardHandler),
		Dial:    func(context.Context, string) (net.Conn, error) { return nil, errors.New("there is no other node") },
		Monitor: http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}), OneBranch: neverSkipped,
	}
	n.certified = config.Credentials.Key
	for _, f := range adjust {
		f(&config)
	}
	ctx, stop := context.WithCancel(t.Context())
	n.stop = stop
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	running.Go(func() {
		if err := server.Serve(ctx, listener, config); err != nil {
			t.Error(err)
		}
	})
	running.Go(func() { n.order(ctx) })
	return n
}

func (n *node) order(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-n.holder.Sent:
			if sent := n.holder.Take(); !n.cutOff.Load() && !n.losing.Load() {
				n.leader.Order(sent...)
				n.holder.Hear()
			}
		}
	}
}

func (n *node) must(err error) {
	if n.Helper(); err != nil {
		n.Fatal(err)
	}
}

func (n *node) Status() *paxos.Status {
	l := n.leader
	l.Lock()
	defer l.Unlock()
	status := &paxos.Status{
		Seat: l.Seat(0), Following: !n.idle.Load(), Committed: l.Head().Header, Charter: l.Charter(), Membership: l.State.Membership,
		Leader: l.Seat(1), HealthyThrough: l.Head().Height, Relayed: n.replica.Load(), Links: l.State.Links,
	}
	if peers := n.peers.Load(); peers != nil {
		status.Peers = *peers
	}
	if n.unhealthy.Load() {
		status.HealthyThrough-- // a verdict from before the call
	}
	if n.cutOff.Load() {
		status.Leader, status.Campaign, status.Recalled = ledger.Seat{}, ledger.Round{Number: 9}, []ledger.Seat{l.Seat(2)}
	}
	if f := n.onStatus.Load(); f != nil {
		(*f)(status)
	}
	return status
}

// Request loses the first request, and commits the others if it can.
func (n *node) Request(request *ledger.AdminRequest) {
	n.requested.Store(request)
	if n.requests.Add(1) > 1 && !n.cutOff.Load() {
		n.change(state.Change{Kind: state.Request, AdminRequest: request})
	}
}

// lead has the leader add to the log.
func (n *node) lead(add func(*holdertest.Leader)) {
	n.leader.Lock()
	defer n.leader.Unlock()
	add(n.leader)
}

func (n *node) change(change state.Change) {
	n.leader.Lock()
	defer n.leader.Unlock()
	if _, err := n.leader.State.Membership.With(&change, n.leader.Place()); err == nil {
		n.leader.Add(state.Controls{Changes: []state.Change{change}})
	}
}

func (n *node) key() ledger.Key             { return n.leader.Seat(0).Node }
func (n *node) Heard() func(int) bool       { return func(int) bool { return false } }
func (n *node) Acceptors() []follow.Contact { return nil }

func (n *node) Unreachable(ledger.Key) bool { return false }

func (n *node) Session(_ context.Context, w state.Writer) (state.Session, error) {
	n.leader.Lock()
	defer n.leader.Unlock()
	return n.leader.State.Sessions.Lookup(w)
}

func (n *node) Learn(context.Context, []*ledger.Charter, []ledger.Proposal) error { return nil }

func (n *node) Wake() {
	if f := n.onWake.Load(); f != nil {
		(*f)()
	}
}

// Vouch has a use for only the first.
func (n *node) Vouch(context.Context, ledger.Vouch) error {
	if n.vouches.Add(1) > 1 {
		return errors.New("no campaign")
	}
	return nil
}

// A caller is a client with one certificate.
type caller struct {
	*node
	http  *http.Client
	log   api.LogClient
	admin api.AdminClient

	credentials *enrol.Credentials
}

// curl speaks HTTP/1.1 and JSON, with every right.
func (n *node) curl() *caller {
	return n.as(enrol.Identity{Writer: true, Reader: true, Operator: true}, false)
}

// grpc speaks gRPC, with every right.
func (n *node) grpc() *caller {
	return n.as(enrol.Identity{Writer: true, Reader: true, Operator: true}, true)
}

func (n *node) as(id enrol.Identity, http2 bool) *caller {
	id.Name, id.Hospital = "pharmacy", "north"
	return n.with(enroltest.Credentials(n, n.authority, id), http2)
}

func (n *node) with(credentials *enrol.Credentials, http2 bool) *caller {
	transport := &http.Transport{TLSClientConfig: credentials.ClientTLS(), Protocols: new(http.Protocols)}
	transport.Protocols.SetHTTP1(!http2)
	transport.Protocols.SetHTTP2(http2)
	n.Cleanup(transport.CloseIdleConnections)
	client := &http.Client{Transport: transport, Timeout: time.Minute}
	return &caller{n, client, api.NewLogClient(client, n.url, connect.WithGRPC()), api.NewAdminClient(client, n.url, connect.WithGRPC()), credentials}
}

func (c *caller) dialPacks() (*packstream.Client, error) {
	return packstream.Open(c.Context(), c.http.Transport.(*http.Transport), strings.TrimPrefix(c.url, "https://"), nil)
}

// adminRequest signs for a command, as of now.
func (c *caller) adminRequest(command ledger.Command) []byte {
	request := ledger.AdminRequest{Operator: *c.credentials.Enrolment, Seen: c.Status().Committed.Height, Command: command}
	return ledger.Marshal(request.Sign(c.leader.ID, c.credentials.PrivateKey))
}

// A reply is the answer to a JSON request.
type reply struct {
	*http.Response
	text   string
	fields map[string]any
}

// post makes a call, and requires its status and that its body holds each of the given strings.
func (c *caller) post(method, body string, status int, holds ...string) reply {
	c.Helper()
	return c.postWith(nil, method, body, status, holds...)
}

// wantUnavailable makes a call with a short deadline, which must pass first.
func (c *caller) wantUnavailable(method, body string, holds ...string) reply {
	c.Helper()
	return c.postWith(http.Header{"Connect-Timeout-Ms": {"200"}}, method, body, http.StatusServiceUnavailable, holds...)
}

func (c *caller) postWith(header http.Header, method, body string, status int, holds ...string) reply {
	c.Helper()
	req, err := http.NewRequestWithContext(c.Context(), http.MethodPost, c.url+"/kestrel.v1."+method, strings.NewReader(body))
	c.must(err)
	if header != nil {
		req.Header = header
	}
	req.Header.Set("Content-Type", "application/json")
	res, err := c.http.Do(req)
	c.must(err)

	data, err := io.ReadAll(res.Body)
	c.must(res.Body.Close())
	c.must(err)
	r := reply{Response: res}
	c.must(json.Unmarshal(data, &r.fields))
	data, err = json.Marshal(r.fields) // for steady spacing
	c.must(err)
	if r.text = string(data); res.StatusCode != status {
		c.Fatalf("%s: status %d, want %d: %s", method, res.StatusCode, status, r.text)
	}
	for _, want := range holds {
		if !strings.Contains(r.text, want) {
			c.Fatalf("%s: want %s in %s", method, want, r.text)
		}
	}
	return r
}

func (n *node) wantReason(err error, reason api.Reason) {
	if n.Helper(); api.FailureOf(err).GetReason() != reason {
		n.Fatalf("got %v, want %v", err, reason)
	}
}

// calm is a fork detector that meets no fork.
type calm struct{ n *node }

func (calm) Alarm() *forkdetector.Alarm          { return new(forkdetector.Alarm) }
func (c calm) Barred(key ledger.Key) bool        { return c.n.Status().Membership.IsRevoked(key) }
func (calm) Compare([]ledger.Header) []byte      { return nil }
func (calm) Holds(*ledger.Header) bool           { return true }
func (calm) Report([]byte, ledger.Verdict) error { return nil }

// Gossiped has a third hospital keep up with the leader, unless the test says that the node is alone.
func (c calm) Gossiped() []*ledger.Head {
	tip := c.n.Status().Committed.Tip()
	if alone := c.n.aloneFrom.Load(); alone != nil {
		tip = *alone
	}
	l := c.n.leader
	return []*ledger.Head{ledger.Head{Node: l.Nodes[2].Enrolment, Tip: tip}.Sign(l.ID, l.Nodes[2].Private)}
}

func (c calm) Heads(context.Context, ledger.Height) []*ledger.Head { return c.Gossiped() }

func (c calm) Descent(heights, _ []ledger.Height) (headers []*ledger.Header, _ bool) {
	c.n.lead(func(l *holdertest.Leader) {
		for _, height := range forkdetector.Way(heights) {
			headers = append(headers, &l.Block(height).Header)
		}
	})
	return headers, true
}
