package server_test

import (
	"bytes"
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.com/kestrel/audit"
	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/consensus/paxos"
	"example.com/kestrel/internal/enrol"
	"example.com/kestrel/internal/enrol/enroltest"
	"example.com/kestrel/internal/follow"
	"example.com/kestrel/internal/forkdetector"
	"example.com/kestrel/internal/holder/holdertest"
	"example.com/kestrel/internal/packer/packstream"
	"example.com/kestrel/internal/server"
	"example.com/kestrel/internal/store/blockstore"
	"example.com/kestrel/ledger"
)

// everyCall lists the calls of the API, from its own description, so that a new one cannot be forgotten.
func everyCall() []string {
	paths := []string{packstream.Path, "/metrics", "/debug/pprof/heap"}
	services := new(api.HeadRequest).ProtoReflect().Descriptor().ParentFile().Services()
	for i := range services.Len() {
		service := services.Get(i)
		for j := range service.Methods().Len() {
			paths = append(paths, "/"+string(service.FullName())+"/"+string(service.Methods().Get(j).Name()))
		}
	}
	return paths
}

// refusal makes an empty call, and returns all that came back.
func (c *caller) refusal(path string) string {
	c.Helper()
	method := http.MethodGet
	var body io.Reader
	if strings.HasPrefix(path, "/kestrel.") {
		method = http.MethodPost
		body = bytes.NewReader(make([]byte, 5)) // gRPC's envelope
	}
	request, err := http.NewRequestWithContext(c.Context(), method, c.url+path, body)
	c.must(err)
	if body != nil {
		request.Header.Set("Content-Type", "application/grpc")
	}
	response, err := c.http.Do(request)
	c.must(err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	c.must(err)
	return cmp.Or(response.Header.Get("Grpc-Message"), response.Trailer.Get("Grpc-Message"), string(text))
}

// judged is refusal at a gateway-only node. It asks again while no acceptor answers in time, as on a busy machine.
func (c *caller) judged(path string) string {
	for tries := 1; ; tries++ {
		if got := c.refusal(path); !strings.Contains(got, "no acceptor has said") || tries == 30 {
			return got
		}
	}
}

func (n *node) credentialsOf(key ed25519.PrivateKey, id enrol.Identity) *enrol.Credentials {
	id.Key = ledger.KeyOf(key)
	grant, err := n.authority.Issue(id, "127.0.0.1")
	n.must(err)
	credentials, err := enrol.NewCredentials(key, *grant)
	n.must(err)
	return credentials
}

func TestARevokedKeyIsRefusedEveryCall(t *testing.T) {
	n := start(t)
	for _, id := range []enrol.Identity{{Writer: true, Reader: true}, {Operator: true}, {Node: true}, {Monitor: true}} {
		c := n.as(id, true)
		n.revoke(c.credentials.Key)
		for _, path := range everyCall() {
			if got := c.refusal(path); !strings.Contains(got, "is revoked") {
				t.Errorf("%v got %.100q from %s", id.Rights(), got, path)
			}
		}
	}
}

// A released key once read its old hospital's new orders, by a duplicate lookup with a wrong hash.
func TestAReleasedKeyGetsOnlyTheHeadTheLineageAndTheMembers(t *testing.T) {
	n := start(t, func(c *server.Config) { c.Evidence = func(io.Writer, *blockstore.Selection) error { return nil } })
	leaver := n.leader.Nodes[2]
	c := n.with(n.credentialsOf(leaver.Private, enrol.Identity{Name: "n3", Hospital: "hospital-n3", Node: true}), true)
	c.post("Log/Trace", `{}`, 200) // and the connection stays open
	n.lead(func(l *holdertest.Leader) {
		l.Command(ledger.Replacing("n3=n4"))
		l.Release(leaver.Enrolment.Key)
	})
	for _, path := range everyCall() {
		got := c.refusal(path)
		refused := strings.Contains(got, "has been released") || strings.Contains(got, "has left the cluster")
		if refused == slices.Contains([]string{api.LogHeadProcedure, api.LogLineageProcedure, api.LogMembersProcedure}, path) {
			t.Errorf("it got %.100q from %s", got, path)
		}
	}
}

// A frozen is a node that commits no more.
type frozen struct {
	server.Node
	status *paxos.Status
}

func (f frozen) Status() *paxos.Status { return f.status }

// Such a node has no membership of its own to judge a key by.
func TestARevokedKeyHasNoSayAtAGatewayOnlyNode(t *testing.T) {
	f := start(t).front(func(c *server.Config) { c.Node = frozen{c.Node, c.Node.Status()} })
	thief, key := f.client("north")
	pharmacy := (&node{T: t, url: f.address}).with(enroltest.Credentials(t, f.authority, enrol.Identity{Name: "pharmacy", Hospital: "north", Reader: true}), true)
	f.revoke(key)
	if _, err := thief.admin.ShutOut(t.Context(), &api.ShutOutRequest{Key: pharmacy.credentials.Key[:], Seconds: 3600}); err == nil {
		t.Error("a revoked operator was obeyed")
	}
	pharmacy.post("Log/Members", `{}`, 200)
	for _, path := range []string{"/metrics", api.LogEvidenceProcedure} {
		// No acceptor may answer in time, on a busy machine.
		for tries := 1; !strings.Contains(thief.refusal(path), "is revoked"); tries++ {
			if tries == 30 {
				t.Fatalf("a revoked key is served %s", path)
			}
		}
	}
}

// The list of members is left to a released key, so it cannot be the call that such a key is judged by.
func TestAReleasedKeyGetsNoEvidenceOrMetricsFromAGatewayOnlyNode(t *testing.T) {
	f := start(t).front(func(c *server.Config) { c.Node = frozen{c.Node, c.Node.Status()} })
	leaver := f.leader.Nodes[2]
	id := enrol.Identity{Name: "n3", Hospital: "north", Node: true} // the one acceptor's hospital, so that its word is enough
	c := (&node{T: t, url: f.address}).with(f.credentialsOf(leaver.Private, id), true)
	if got := c.judged("/metrics"); got != "" {
		t.Fatalf("a member got %q", got)
	}
	f.lead(func(l *holdertest.Leader) {
		l.Command(ledger.Replacing("n3=n4"))
		l.Release(leaver.Enrolment.Key)
	})
	for _, path := range []string{"/metrics", api.LogEvidenceProcedure} {
		// No acceptor may answer in time, on a busy machine.
		for tries := 1; !strings.Contains(c.refusal(path), "has been released"); tries++ {
			if tries == 30 {
				t.Fatalf("a released key is served %s", path)
			}
		}
	}
}

// shutOut has an operator shut a key out for an hour.
func (c *caller) shutOut(key ledger.Key) error {
	_, err := c.admin.ShutOut(c.Context(), &api.ShutOutRequest{Key: key[:], Seconds: 3600})
	return err
}

func TestAnOrderToShutOutEndsWithItsOperatorsKey(t *testing.T) {
	n := start(t)
	of := func(id enrol.Identity) *caller {
		id.Hospital = "north"
		return n.with(enroltest.Credentials(t, n.authority, id), true)
	}
	thief := of(enrol.Identity{Name: "thief", Operator: true})
	pharmacy := of(enrol.Identity{Name: "pharmacy", Reader: true})
	kiosk := of(enrol.Identity{Name: "kiosk", Reader: true})
	n.must(thief.shutOut(pharmacy.credentials.Key))
	for i := range 255 { // all that a hospital may have
		n.must(thief.shutOut(ledger.Key{1, byte(i)}))
	}
	if !strings.Contains(pharmacy.refusal(api.LogMembersProcedure), "shut") {
		t.Fatal("the order was not obeyed")
	}
	n.revoke(thief.credentials.Key)
	pharmacy.post("Log/Members", `{}`, 200)
	n.must(of(enrol.Identity{Name: "operator", Operator: true}).shutOut(kiosk.credentials.Key))
	if !strings.Contains(kiosk.refusal(api.LogMembersProcedure), "shut") {
		t.Error("the next operator's order was not obeyed")
	}
}

// The thief never calls again, so the node must ask about that key unprompted.
func TestAGatewayOnlyNodeDropsARevokedOperatorsOrderToShutOut(t *testing.T) {
	f, _ := start(t).frontOfTwoHospitals()
	thief, key := f.client("north")
	pharmacy := (&node{T: t, url: f.address}).with(enroltest.Credentials(t, f.authority, enrol.Identity{Name: "pharmacy", Hospital: "north", Reader: true}), true)
	operator, _ := f.client("north")
	kiosk := (&node{T: t, url: f.address}).with(enroltest.Credentials(t, f.authority, enrol.Identity{Name: "kiosk", Hospital: "north", Reader: true}), true)
	for by, of := range map[*caller]*caller{thief: pharmacy, operator: kiosk} {
		for tries := 1; ; tries++ { // the acceptor may be slow to answer for the key
			if err := by.shutOut(of.credentials.Key); err == nil || tries == 30 {
				f.must(err)
				break
			}
		}
	}
	isShutOut := func(c *caller) bool { return strings.Contains(c.refusal(api.LogMembersProcedure), "shut") }
	if !isShutOut(pharmacy) {
		t.Fatal("the order was not obeyed")
	}
	f.revoke(key)
	for began := time.Now(); isShutOut(pharmacy); time.Sleep(50 * time.Millisecond) {
		if time.Since(began) > time.Minute {
			t.Fatal("a revoked operator's order still holds")
		}
	}
	if !isShutOut(kiosk) {
		t.Error("another operator's order has ended too")
	}
}

// It cannot know who has been revoked since it was cut off.
func TestACutOffGatewayOnlyNodeGivesARevokedKeyNothing(t *testing.T) {
	f := start(t).front(func(c *server.Config) {
		c.Node = frozen{c.Node, c.Node.Status()}
		c.Dial = func(context.Context, string) (net.Conn, error) { return nil, errors.New("it is cut off") }
	})
	thief, key := f.client("north")
	f.revoke(key)
	for _, path := range []string{"/metrics", api.LogEvidenceProcedure} {
		t.Run(path, func(t *testing.T) {
			t.Parallel() // each waits for an acceptor
			if got := thief.refusal(path); !strings.Contains(got, "no acceptor has said") {
				t.Errorf("it got %.100q", got)
			}
		})
	}
}

// A haltedDetector has proof of a fork.
type haltedDetector struct{ server.ForkDetector }

func (haltedDetector) Alarm() *forkdetector.Alarm {
	return &forkdetector.Alarm{Fork: new(audit.Conflict)}
}

// Its evidence is needed most after a fork.
func TestAHaltedGatewayOnlyNodeStillHasKeysJudged(t *testing.T) {
	f := start(t).front(func(c *server.Config) {
		c.Node = frozen{c.Node, c.Node.Status()}
		c.ForkDetector = haltedDetector{c.ForkDetector}
	})
	auditor, key := f.client("north")
	for _, want := range []string{"", "is revoked"} {
		for _, path := range []string{"/metrics", api.LogEvidenceProcedure} {
			got := auditor.judged(path)
			if strings.Contains(got, "no acceptor has said") || strings.Contains(got, "forked") || strings.Contains(got, "is revoked") != (want != "") {
				t.Errorf("it got %.100q from %s, and should get %q", got, path, want)
			}
		}
		if want == "" {
			f.revoke(key)
		}
	}
}

// A doubter is an acceptor of the hospital "south", which goes by its own status if it is given one.
type doubter struct {
	server.Node
	own atomic.Pointer[paxos.Status]
}

func (d *doubter) Status() *paxos.Status { return cmp.Or(d.own.Load(), d.Node.Status()) }

// twoAcceptors is a gateway-only node's view, with a second acceptor.
type twoAcceptors struct {
	frozen
	second follow.Contact
}

func (a twoAcceptors) Acceptors() []follow.Contact { return append(a.frozen.Acceptors(), a.second) }

// frontOfTwoHospitals returns a gateway-only node that passes calls on to the test's node, and then to a doubter.
func (n *node) frontOfTwoHospitals(adjust ...func(*server.Config)) (*front, *doubter) {
	listener, err := new(net.ListenConfig).Listen(n.Context(), "tcp", "127.0.0.1:0")
	n.must(err)
	d := &doubter{Node: n}
	config := server.Config{
		Credentials: enroltest.Credentials(n, n.authority, enrol.Identity{Name: "n2", Hospital: "south", Node: true}),
		Lineage:     n.leader.Lineage, Holder: n.holder.Holder, Log: n.leader, Barriers: n.holder.Barriers, Node: d, ForkDetector: calm{n},
		Logger: slog.New(slog.DiscardHandler), Monitor: http.NotFoundHandler(), OneBranch: neverSkipped,
	}
	var running sync.WaitGroup
	n.Cleanup(running.Wait)
	running.Go(func() { _ = server.Serve(n.Context(), listener, config) }) // any failure shows in the calls
	second := follow.Contact{Key: config.Credentials.Key, ClientAddress: listener.Addr().String()}
	both := func(c *server.Config) { c.Node = twoAcceptors{frozen{c.Node, c.Node.Status()}, second} }
	return n.front(append([]func(*server.Config){both}, adjust...)...), d
}

// shutOutAt has an operator shut a new reader's key out of a gateway-only node.
func shutOutAt(f *front, operator *caller) (isShutOut func() bool) {
	reader := (&node{T: f.T, url: f.address}).with(enroltest.Credentials(f, f.authority, enrol.Identity{Name: "pharmacy", Hospital: "north", Reader: true}), true)
	for tries := 1; ; tries++ { // the acceptor may be slow to answer for the key
		if err := operator.shutOut(reader.credentials.Key); err == nil || tries == 30 {
			f.must(err)
			return func() bool { return strings.Contains(reader.refusal(api.LogMembersProcedure), "shut") }
		}
	}
}

// It takes two hospitals to revoke an operator, so it takes two to say so. The node reviews its orders about once a second.
func TestNeitherOneAcceptorsRefusalNorAFailureLiftsAnOrderToShutOut(t *testing.T) {
	f, south := start(t).frontOfTwoHospitals()
	operator, key := f.client("north")
	isShutOut := shutOutAt(f, operator)
	takesTheKey, fails := f.Status(), f.Status()
	fails.Seat = ledger.Seat{} // so it takes no call that is passed on
	south.own.Store(fails)
	f.revoke(key) // only north says so
	for _, status := range []*paxos.Status{fails, takesTheKey} {
		south.own.Store(status)
		for began := time.Now(); time.Since(began) < 2500*time.Millisecond; time.Sleep(50 * time.Millisecond) {
			if !isShutOut() {
				t.Fatal("the order was lifted on one acceptor's word")
			}
		}
	}
}
