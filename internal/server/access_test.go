package server_test

import (
	"bufio"
	"bytes"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/enrol"
	"example.com/kestrel/internal/enrol/enroltest"
	"example.com/kestrel/internal/holder/holdertest"
	"example.com/kestrel/internal/server"
	"example.com/kestrel/ledger"
)

// system returns a new writer and reader of a hospital.
func (n *node) system(hospital string) *caller {
	return n.with(enroltest.Credentials(n, n.authority, enrol.Identity{Name: "system", Hospital: hospital, Writer: true, Reader: true}), true)
}

func (c *caller) get(path string) (status int, err error) {
	req, err := http.NewRequestWithContext(c.Context(), http.MethodGet, c.url+path, nil)
	c.must(err)
	res, err := c.http.Do(req)
	if err != nil {
		return 0, err
	}
	return res.StatusCode, res.Body.Close()
}

// begin opens an HTTP/1.1 connection of its own, and sends some of a request.
func (c *caller) begin(request string) net.Conn {
	config := c.http.Transport.(*http.Transport).TLSClientConfig.Clone()
	config.NextProtos, config.CurvePreferences = nil, []tls.CurveID{tls.X25519}
	conn, err := (&tls.Dialer{Config: config}).DialContext(c.Context(), "tcp", strings.TrimPrefix(c.url, "https://"))
	c.must(err)
	c.Cleanup(func() { _ = conn.Close() })
	c.must(conn.SetDeadline(time.Now().Add(time.Minute)))
	_, _ = io.WriteString(conn, request) // a refusal shows in the answer
	return conn
}

func postHead(method string, length int) string {
	return fmt.Sprintf("POST /kestrel.v1.%s HTTP/1.1\r\nHost: n1\r\nContent-Type: application/json\r\nContent-Length: %d\r\n\r\n", method, length)
}

func TestACallThatArrivesWhileTheNodeStopsIsToldToTryAgain(t *testing.T) {
	n := start(t)
	head := strings.Replace(postHead("Log/Members", len("{}")), "\r\n\r\n", "\r\nExpect: 100-continue\r\n\r\n", 1)
	conn := n.system("north").begin(head)
	if status := answer(conn); status != http.StatusContinue {
		t.Fatalf("the node did not ask for the body, but said %d", status)
	}
	n.stop()
	n.eventually("the node takes no more connections", func() bool {
		other, err := new(net.Dialer).DialContext(t.Context(), "tcp", strings.TrimPrefix(n.url, "https://"))
		if err == nil {
			_ = other.Close()
		}
		return err != nil
	})
	_, _ = io.WriteString(conn, "{}")
	// On a slow machine the node's grace may have ended. It has then hung up, which also invites a retry.
	if status := answer(conn); status != http.StatusServiceUnavailable && status != 0 {
		t.Errorf("the caller got %d", status)
	}
}

// answer returns the status of the answer on a connection, or 0 if there is none.
func answer(conn net.Conn) int {
	res, err := http.ReadResponse(bufio.NewReader(conn), nil)
	if err != nil {
		return 0
	}
	defer res.Body.Close()
	return res.StatusCode
}

func (n *node) eventually(what string, done func() bool) {
	for deadline := time.Now().Add(time.Minute); !done(); time.Sleep(5 * time.Millisecond) {
		if n.Helper(); time.Now().After(deadline) {
			n.Fatalf("gave up waiting until %s", what)
		}
	}
}

func TestMonitoringNeedsACertificateAndProfilesAnOperator(t *testing.T) {
	n := start(t)
	system, operator, stranger := n.system("north"), n.as(enrol.Identity{Operator: true}, false), n.curl()
	stranger.http.Transport.(*http.Transport).TLSClientConfig.GetClientCertificate = nil
	for path, want := range map[string]int{"/metrics": 200, "/healthz": 200, "/readyz": 200, "/safe-to-stop": 200, "/debug/pprof/heap": 403, "/debug/pprof/": 403} {
		if got, err := system.get(path); got != want {
			t.Errorf("%s gave a writer %d, want %d: %v", path, got, want, err)
		}
		if got, err := operator.get(path); got != 200 {
			t.Errorf("%s gave an operator %d: %v", path, got, err)
		}
		if got, err := stranger.get(path); err == nil {
			t.Errorf("%s gave a stranger %d", path, got)
		}
	}
}

func TestNoClientWritesAsAnotherSystemOrTakesItsWriters(t *testing.T) {
	n := start(t)
	pharmacy := n.curl()
	kiosk := n.with(enroltest.Credentials(t, n.authority, enrol.Identity{Name: "kiosk", Hospital: "north", Writer: true}), true)
	for _, as := range [][2]string{{"north", "pharmacy"}, {"south", "kiosk"}} {
		stream := kiosk.open()
		forged := ledger.Marshal(&ledger.Entry{Origin: as[0], System: as[1], Writer: "w@0", Sequence: 1, Payload: []byte("forged")})
		n.must(stream.Send(&api.AppendStreamRequest{Entries: [][]byte{forged}}))
		for res := new(api.AppendStreamResponse); len(res.GetRefusals()) == 0; {
			var err error
			if res, err = stream.Receive(); err != nil || len(res.GetAcknowledgements()) > 0 {
				t.Fatalf("a forged entry got %v, %v", res, err)
			}
		}
	}
	kiosk.post("Log/Append", `{"system":"pharmacy"}`, 400, "unknown field")
	kiosk.post("Log/Trace", `{"entries":[{"system":"pharmacy"}]}`, 400, "only its own")

	first := kiosk.post("Log/Append", order(1, "the kiosk's"), 200, `"position":"0"`)
	kiosk.post("Log/Append", after(first, order(2, "the kiosk's")), 200)
	n.checkReceipt(pharmacy.post("Log/Append", order(1, "the pharmacy's"), 200, `"position":"2"`), "the pharmacy's")
}

// fills shows that a key gets half of a limit and its hospital all, and that other hospitals are untouched.
func (n *node) fills(limit int64, take func(*caller) bool) {
	n.Helper()
	for i, want := range []int64{limit / 2, limit / 2, 0} {
		got := int64(0)
		for c := n.system("north"); got <= want && take(c); {
			got++
		}
		if got != want {
			n.Fatalf("key %d of the hospital got %d, want %d", i+1, got, want)
		}
	}
	if !take(n.system("south")) {
		n.Fatal("another hospital was kept out")
	}
}

func TestConnectionsAreLimitedForEachClient(t *testing.T) {
	n := start(t, server.FewPlaces)
	var first net.Conn
	take := func(c *caller) bool {
		conn := c.begin(postHead("Log/Members", 0))
		if first == nil {
			first = conn
		}
		return answer(conn) == 200
	}
	n.fills(server.HospitalConnections, take)
	n.must(first.Close())
	n.eventually("a closed connection makes room", func() bool { return take(n.system("north")) })
}

func TestStreamsAreLimitedForEachClient(t *testing.T) {
	n := start(t, server.FewPlaces)
	n.fills(server.HospitalStreams, func(c *caller) bool {
		_, err := c.dialPacks()
		if err != nil {
			n.wantReason(err, api.Reason_REASON_BUSY)
		}
		return err == nil
	})
}

func TestSilentStrangersKeepNoOneOut(t *testing.T) {
	n := start(t)
	for range server.MaxPendingHandshakes + 1 {
		conn, err := new(net.Dialer).DialContext(t.Context(), "tcp", strings.TrimPrefix(n.url, "https://"))
		n.must(err)
		defer conn.Close()
	}
	n.curl().post("Log/Append", order(1, "one"), 200)
}

func TestUnfinishedBodiesAreLimitedForEachClient(t *testing.T) {
	n := start(t)
	hoarder := n.system("north")
	busy := make(chan int, server.HospitalBodyBytes/api.MaxRequestBytes)
	for range cap(busy)/2 + 1 {
		conn := hoarder.begin(postHead("Log/Append", api.MaxRequestBytes) + strings.Repeat(" ", api.MaxRequestBytes-1))
		go func() { busy <- answer(conn) }()
	}
	if status := <-busy; status != 429 && status != 0 { // the answer may be lost with the unread body
		t.Errorf("one body too many ended with %d", status)
	}
	n.system("north").post("Log/Append", order(1, strings.Repeat("x", ledger.MaxPayloadBytes)), 200)
}

func TestAnOversizedMessageIsRefusedWhateverItsHeaderSays(t *testing.T) {
	c := start(t).grpc()
	stream, err := c.log.AppendStream(t.Context())
	c.must(err)
	_ = stream.Send(&api.AppendStreamRequest{Entries: [][]byte{bytes.Repeat([]byte{1}, api.MaxRequestBytes+1)}}) // the answer says why
	for err == nil {
		_, err = stream.Receive()
	}
	if connect.CodeOf(err) != connect.CodeResourceExhausted {
		t.Error(err)
	}
}

func TestStalledClientsAreCutOff(t *testing.T) {
	n := start(t, func(c *server.Config) { c.SetStallTimeout(300 * time.Millisecond) })
	c := n.system("north")
	if _, err := io.ReadAll(c.begin(postHead("Log/Append", 100) + "{")); err != nil {
		t.Errorf("a request that never ends was not cut off: %v", err)
	}

	// This reader takes nothing, so only its own writes can tell it that the node has hung up.
	for range 48 {
		n.fill(strings.Repeat("x", ledger.MaxPayloadBytes))
	}
	body := "\x00\x00\x00\x00\x0f" + `{"follow":true}`
	reader := c.begin(strings.Replace(postHead("Log/Read", len(body)), "/json", "/connect+json", 1) + body)
	var err error
	n.eventually("the reader is cut off", func() bool { _, err = reader.Write([]byte(" ")); return err != nil })
	if timeout, ok := errors.AsType[net.Error](err); ok && timeout.Timeout() {
		t.Error(err)
	}
}

func TestALateReplacementDoesNotUndoItsCancelling(t *testing.T) {
	c := start(t).grpc()
	c.wantStage(c.replace("n2", "n4"), api.Stage_STAGE_COMMITTED)
	late := c.requested.Load()
	c.wantStage(c.command(ledger.Cancelling("n2")), api.Stage_STAGE_DONE)

	// One copy was held up on its way to the leader, and another on its way to this node.
	c.change(state.Change{Kind: state.Request, AdminRequest: late})
	c.wantRefusal(c.submit(ledger.Marshal(late)))
	if m := c.Status().Membership.Named("n2"); m.Standing != state.Serving {
		t.Fatalf("n2 is %+v", m)
	}
	c.post("Admin/Actions", `{}`, 200, `"command":"replace n2=n4","operator":"pharmacy"`, `"command":"cancel the replacement of n2"`)
	c.wantStage(c.replace("n2", "n4"), api.Stage_STAGE_COMMITTED)
}

// The first request is held up, as by a lost quorum. The second finds nothing to do, and must still keep the first out.
func TestARequestThatFindsNothingToDoOvertakesAnEarlierOne(t *testing.T) {
	for _, r := range []struct{ first, second ledger.Command }{
		{ledger.Replacing("n2=n5"), ledger.Cancelling("n2")},
		{ledger.Replacing("n2=n5"), ledger.Adding("n2")},
		{ledger.Replacing("n4=n3"), ledger.Replacing("n3=n4")},
	} {
		t.Run(string(r.second), func(t *testing.T) {
			c := start(t).grpc()
			c.lead(func(l *holdertest.Leader) { l.Command(ledger.Replacing("n3=n4")) })
			c.lead((*holdertest.Leader).Reconcile)
			c.lead(func(l *holdertest.Leader) { l.Release(l.State.Membership.Named("n3").Key()) })
			late := new(ledger.AdminRequest)
			c.must(ledger.Unmarshal(c.adminRequest(r.first), late))
			c.wantStage(c.command(r.second), api.Stage_STAGE_DONE)
			c.change(state.Change{Kind: state.Request, AdminRequest: late})
			if outcome := c.Status().Membership.Actions.Outcome(late); !outcome.Refusal.Refused() {
				t.Errorf("it was done, and then the earlier %q was too", r.first)
			}
		})
	}
}

func TestAConnectionEndsWithItsCertificate(t *testing.T) {
	n := start(t)
	credentials := enroltest.Credentials(t, n.authority, enrol.Identity{Name: "system", Hospital: "north", Reader: true})
	template := *credentials.Certificate
	template.NotAfter = time.Now().Add(4 * time.Second)
	der, err := x509.CreateCertificate(rand.Reader, &template, n.authority.Root, template.PublicKey, n.authority.PrivateKey)
	n.must(err)
	c := n.with(credentials, true)
	c.http.Transport.(*http.Transport).TLSClientConfig.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
		return &tls.Certificate{Certificate: [][]byte{der}, PrivateKey: credentials.PrivateKey}, nil
	}
	follow, err := c.log.Read(t.Context(), &api.ReadRequest{Follow: true})
	for err == nil && follow.Receive() {
		if time.Since(template.NotAfter) > 30*time.Second {
			t.Fatal("the read outlives its certificate")
		}
	}
	if time.Until(template.NotAfter) > time.Second { // a certificate has whole seconds
		t.Errorf("the read ended early: %v", err)
	}
}

func TestReadsGiveTheirPagesBack(t *testing.T) {
	n := start(t)
	n.fill("a")
	for _, c := range []*caller{n.curl(), n.grpc()} {
		for range server.HospitalPages {
			c.post("Log/ReadPage", `{}`, 200)
		}
	}
	c := n.grpc()
	for range server.HospitalPages {
		read, err := c.log.Read(t.Context(), &api.ReadRequest{})
		for n.must(err); read.Receive(); {
			continue
		}
		n.must(read.Err())
	}
}
