package server_test

import (
	"context"
	"crypto/rand"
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
	"example.com/kestrel/internal/holder/holdertest"
	"example.com/kestrel/internal/server"
	"example.com/kestrel/internal/store/blockstore"
	"example.com/kestrel/ledger"
)

// A front is a gateway-only node of the hospital "north", which passes calls on
// to the test's node. It has no membership of its own, so it knows of no revocation.
type front struct {
	*node
	calm
	address     string
	credentials *enrol.Credentials
	convicted   atomic.Bool // its one acceptor is
}

func (f *front) Acceptors() []follow.Contact {
	return []follow.Contact{{Key: f.certified, ClientAddress: strings.TrimPrefix(f.url, "https://")}}
}

func (f *front) Barred(key ledger.Key) bool { return key == f.certified && f.convicted.Load() }

func (n *node) front(adjust ...func(*server.Config)) *front { return n.frontNamed("front", adjust...) }

func (n *node) frontNamed(name string, adjust ...func(*server.Config)) *front {
	credentials := enroltest.Credentials(n, n.authority, enrol.Identity{Name: name, Hospital: "north", Node: true})
	n.change(n.leader.Admission(state.NodeInfo{Enrolment: *credentials.Enrolment, GatewayOnly: true}, credentials.PrivateKey))
	listener, err := new(net.ListenConfig).Listen(n.Context(), "tcp", "127.0.0.1:0")
	n.must(err)
	f := &front{node: n, calm: calm{n}, address: "https://" + listener.Addr().String(), credentials: credentials}
	config := server.Config{
		Credentials: credentials, Lineage: n.leader.Lineage, Holder: n.holder.Holder, Node: f, ForkDetector: f, GatewayOnly: true,
		Logger: slog.New(slog.DiscardHandler), Monitor: http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}),
		Evidence: func(io.Writer, *blockstore.Selection) error { return nil },
		Dial: func(ctx context.Context, address string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, "tcp", address)
		},
	}
	for _, change := range adjust {
		change(&config)
	}
	var running sync.WaitGroup
	n.Cleanup(running.Wait)
	running.Go(func() { _ = server.Serve(n.Context(), listener, config) }) // any failure shows in the calls
	return f
}

// client returns a new client of the front, with every right.
func (f *front) client(hospital string) (*caller, ledger.Key) {
	credentials := enroltest.Credentials(f, f.authority, enrol.Identity{Name: "system", Hospital: hospital, Writer: true, Reader: true, Operator: true})
	return (&node{T: f.T, url: f.address}).with(credentials, true), credentials.Key
}

// revoke has operators of two hospitals revoke a key.
func (n *node) revoke(key ledger.Key) {
	n.lead(func(l *holdertest.Leader) { l.Revoke(key) })
}

// open returns an append stream that has been let in.
func (c *caller) open() interface {
	Send(*api.AppendStreamRequest) error
	Receive() (*api.AppendStreamResponse, error)
} {
	c.Helper()
	stream, err := c.log.AppendStream(c.Context())
	c.must(err)
	_, err = stream.Receive()
	c.must(err)
	return stream
}

func TestARevokedOperatorChangesNothingAtANodeThatWasBehind(t *testing.T) {
	n := start(t)
	credentials := enroltest.Credentials(t, n.authority, enrol.Identity{Name: "thief", Hospital: "south", Operator: true})
	n.onWake.Store(new(sync.OnceFunc(func() { n.revoke(credentials.Key) }))) // it hears only once the call has woken it
	if n.with(credentials, true).replace("n2", "n4").Receive() {
		t.Error("the replacement was reported")
	}
	if n.requested.Load() != nil {
		t.Error("the leader was asked for the replacement")
	}
}

func TestOneOperatorCannotShutOutTheOthers(t *testing.T) {
	n := start(t)
	operator := func(hospital string) *caller {
		return n.with(enroltest.Credentials(t, n.authority, enrol.Identity{Name: "operator", Hospital: hospital, Operator: true}), true)
	}
	revoke := func(by, whom *caller) (seconded bool) {
		return by.wantStage(by.command(ledger.Revoking(whom.credentials.Key)), api.Stage_STAGE_DONE).GetSeconded()
	}
	thief, south, east := operator("north"), operator("south"), operator("east")
	if revoke(thief, south) || revoke(thief, east) || revoke(operator("north"), east) || revoke(south, thief) || !revoke(east, thief) {
		t.Error("a revocation is seconded by another hospital, and only so")
	}
	thief.post("Admin/Actions", `{}`, 403, "revoked")
	south.post("Admin/Actions", `{}`, 200)
}

func TestOneHospitalCannotShutOutAnothersClient(t *testing.T) {
	n := start(t)
	for _, by := range []struct {
		hospital string
		then     int
	}{{"south", 200}, {"north", 403}} {
		own := n.as(enrol.Identity{Reader: true}, true)
		operator := n.with(enroltest.Credentials(t, n.authority, enrol.Identity{Name: "operator", Hospital: by.hospital, Operator: true}), true)
		operator.wantStage(operator.command(ledger.Revoking(own.credentials.Key)), api.Stage_STAGE_DONE)
		own.post("Log/Members", `{}`, by.then)
	}
}

func TestRevokedKeysTakeNothingFromTheirHospital(t *testing.T) {
	n := start(t, server.FewPlaces)
	for range 2 {
		credentials := enroltest.Credentials(t, n.authority, enrol.Identity{Name: "thief", Hospital: "north", Writer: true})
		n.revoke(credentials.Key)
		thief := n.with(credentials, false)
		for range server.HospitalConnections / 2 {
			// An answer to this comes from the web server itself, and so shows that the connection is counted.
			answer(thief.begin("OPTIONS * HTTP/1.1\r\nHost: n1\r\n\r\n"))
		}
	}
	if status := answer(n.system("north").begin(postHead("Log/Members", 0))); status != 200 {
		t.Errorf("the hospital's new key got %d", status)
	}
}

func TestARefusedRequestThatNeverEndsIsCutOff(t *testing.T) {
	n := start(t, func(c *server.Config) { c.SetStallTimeout(300 * time.Millisecond) })
	if _, err := io.ReadAll(n.system("north").begin(postHead("Admin/Cancel", 100) + "{")); err != nil {
		t.Error(err)
	}
}

func TestAProxiedHospitalCannotUseUpItsHostsStreamsAtTheAcceptor(t *testing.T) {
	f := start(t, server.FewPlaces).front(server.FewPlaces)
	for range 2 {
		visitor, _ := f.client("south")
		for range server.HospitalStreams / 2 {
			visitor.openPacks()
		}
	}
	host, _ := f.client("north")
	host.openPacks()
	f.system("north").openPacks()
}

func TestAProxiedHospitalsStalledStreamsHoldUpNoOther(t *testing.T) {
	f := start(t).front()
	host, _ := f.client("north")
	host.post("Log/Append", order(1, "one"), 200)
	f.losing.Store(true) // so that the visitor's share stays full
	var sent atomic.Int64
	payload := make([]byte, ledger.MaxPayloadBytes/4)
	rand.Read(payload)
	for range 6 {
		visitor, _ := f.client("south")
		stream := visitor.openPacks()
		go func() {
			for number := uint64(1); stream.Send(f.pack(visitor.credentials, number, ledger.Entry{Origin: "south", System: "system", Writer: "w@0", Sequence: 1, Payload: payload})) == nil; number++ {
				sent.Add(1)
			}
		}()
	}
	f.eventually("the visitor is pushed back", func() bool {
		before := sent.Load()
		time.Sleep(time.Second)
		return before > 0 && sent.Load() == before
	})
	host.post("Log/LastSequence", `{}`, 400, "writer must be") // the acceptor's own answer
}

func TestAGatewayOnlyNodeRefusesARevokedKey(t *testing.T) {
	f := start(t).front()
	thief, key := f.client("north")
	stream := thief.open()
	if status, err := thief.get("/debug/pprof/heap"); status != 200 {
		t.Fatal(status, err)
	}
	f.revoke(key)
	if status, err := thief.get("/debug/pprof/heap"); status != 403 {
		t.Errorf("a profile got %d: %v", status, err)
	}
	for _, method := range []string{"Log/LastSequence", "Log/ReadPage", "Log/Receipt", "Log/Members", "Log/Head", "Log/Status"} {
		thief.post(method, `{}`, 403, "revoked")
	}
	thief.post("Log/Append", order(1, "one"), 403, "revoked")
	var err error
	for err == nil {
		_, err = stream.Receive()
	}
	if connect.CodeOf(err) != connect.CodePermissionDenied {
		t.Errorf("an open stream ended in %v", err)
	}
}

func TestNothingIsPassedOnToABarredAcceptor(t *testing.T) {
	f := start(t).front()
	c, _ := f.client("north")
	f.convicted.Store(true)
	packs, err := c.dialPacks()
	f.must(err)
	defer time.AfterFunc(time.Second, func() { f.convicted.Store(false) }).Stop()
	if _, err := packs.Receive(); err == nil && f.convicted.Load() {
		t.Error("a stream was passed on")
	}
	f.convicted.Store(true)
	c.wantUnavailable("Log/Append", order(1, "one"))
}

// A slow fork detector takes for ever over a report that has an exhibit.
type slow struct {
	calm
	judging chan struct{}
	release <-chan struct{}
}

func (s slow) Report(exhibit []byte, _ ledger.Verdict) error {
	if len(exhibit) > 0 {
		s.judging <- struct{}{}
		<-s.release
	}
	return nil
}

func TestAKeyHasOneReportJudgedAtATime(t *testing.T) {
	judging := make(chan struct{}, 2)
	n := start(t, func(c *server.Config) { c.ForkDetector = slow{c.ForkDetector.(calm), judging, t.Context().Done()} })
	c := n.system("north")
	go func() { _, _ = c.log.Report(t.Context(), &api.ReportRequest{Exhibit: []byte{1}}) }()
	<-judging
	c.wantUnavailable("Log/Report", `{}`)
	n.system("south").post("Log/Report", `{}`, 200)
}

func TestOneHospitalCannotKeepEvidenceFromTheOthers(t *testing.T) {
	var hoarded atomic.Int64
	n := start(t, func(c *server.Config) {
		c.Evidence = func(io.Writer, *blockstore.Selection) error {
			if hoarded.Add(1) <= 2 {
				<-t.Context().Done() // as for a client that reads a little now and then
			}
			return nil
		}
	})
	export := func(c *caller) error {
		stream, err := c.log.Evidence(t.Context(), &api.EvidenceRequest{})
		if err != nil || stream.Receive() {
			return err
		}
		return stream.Err()
	}
	for range 2 {
		go export(n.system("north")) //nolint:errcheck // it ends with the test
	}
	n.eventually("both are exporting", func() bool { return hoarded.Load() == 2 })
	n.must(export(n.system("south")))
}

// Each empty entry is two or three bytes to send, and 24 to hold.
func TestAMessageOfEmptyEntriesIsNotDecoded(t *testing.T) {
	c := start(t).grpc()
	stream := c.open()
	c.must(stream.Send(&api.AppendStreamRequest{Entries: make([][]byte, api.MaxRequestBytes/4)}))
	for res, err := stream.Receive(); err == nil; res, err = stream.Receive() {
		if len(res.Refusals) > 0 {
			t.Fatal("the node holds them, and refuses them one by one")
		}
	}
	c.post("Log/Head", `{"seen":[""`+strings.Repeat(`,""`, api.MaxRequestBytes/4)+`]}`, 400, "too many fields")
}

// The schema's strings must be UTF-8, so one stray byte would fail the whole answer, for every client.
func TestNoNodesOwnWordsSpoilTheMembersOrTheStatus(t *testing.T) {
	for name, say := range map[string]func(*node, state.NodeInfo){
		"site": func(n *node, nodeInfo state.NodeInfo) {
			nodeInfo.Site = "\xff"
			n.change(n.leader.Admission(nodeInfo, n.leader.Member(nodeInfo.Enrolment.Key).Private))
		},
		"address": func(n *node, nodeInfo state.NodeInfo) {
			nodeInfo.ClientAddress = "\xff"
			n.change(n.leader.Admission(nodeInfo, n.leader.Member(nodeInfo.Enrolment.Key).Private))
		},
		"problem": func(n *node, nodeInfo state.NodeInfo) {
			n.change(n.leader.Admission(nodeInfo, n.leader.Member(nodeInfo.Enrolment.Key).Private))
			n.peers.Store(&map[ledger.Key]paxos.PeerStatus{nodeInfo.Enrolment.Key: {Alive: true, Problems: []string{"\xff"}}})
		},
	} {
		t.Run(name, func(t *testing.T) {
			n := start(t)
			say(n, state.NodeInfo{Enrolment: n.leader.Enrol(ledger.RoleNode, "spare").Enrolment})
			c := n.grpc()
			_, err := c.log.Members(t.Context(), &api.MembersRequest{})
			n.must(err)
			_, err = c.log.Status(t.Context(), &api.StatusRequest{})
			n.must(err)
		})
	}
}

func TestAnOpenStreamToABarredAcceptorEnds(t *testing.T) {
	f := start(t).front()
	c, _ := f.client("north")
	stream := c.openPacks()
	f.convicted.Store(true)
	_ = stream.Send(f.pack(c.credentials, 1, ledger.Entry{Origin: "north", System: "system", Writer: "w@0", Sequence: 1, Payload: []byte("one")}))
	for res, err := stream.Receive(); err == nil; res, err = stream.Receive() {
		if len(res.Listed) > 0 {
			t.Fatal("an open stream went on")
		}
	}
}
