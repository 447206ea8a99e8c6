package e2e

import (
	"errors"
	"io"
	"log"
	"log/slog"
	"net"
	"net/http"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/consensus/paxos"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/dev"
	"example.com/kestrel/internal/follow"
	"example.com/kestrel/internal/lab/liar"
	"example.com/kestrel/internal/lab/slowtest"
	"example.com/kestrel/internal/node/config"
	"example.com/kestrel/internal/peer"
	"example.com/kestrel/ledger"
)

// claimToBeAlone answers a founder's relay port with its key, says that it leads and is the only acceptor, and counts its answers.
func (s *story) claimToBeAlone(c *config.Node, place int) *atomic.Int64 {
	lineage := ledger.NewLineage(c.Genesis)
	alone := *state.New(lineage).Membership
	alone.Members = alone.Members[place : place+1]
	seat := ledger.Seat{Node: c.Credentials.Key}
	var network atomic.Pointer[peer.Network]
	answers := new(atomic.Int64)
	parent := follow.NewRelay(follow.RelayConfig{
		NodeInfo: alone.Members[0].NodeInfo, Lineage: lineage, Wake: func() {}, Admit: func([]state.NodeInfo) {}, Logger: slog.New(slog.DiscardHandler),
		Send: func(to ledger.Key, frame []byte) {
			network.Load().Send(to, peer.Relay, frame)
			answers.Add(1)
		},
	}, &paxos.Status{Seat: seat, Leader: seat, Membership: &alone, Committed: ledger.Header{Height: 1 << 40}})
	listening, err := liar.Listen(c, func(from ledger.Key, topic peer.Topic, frame []byte) {
		if topic == peer.Relay && network.Load() != nil {
			_ = parent.Receive(from, frame)
		}
	})
	s.must(err)
	network.Store(listening)
	s.Cleanup(func() { _ = listening.Close() })
	return answers
}

// A gateway-only node once took the acceptors from its one parent, and kept that parent for as long as it answered.
func TestAStolenKeyDoesNotKeepTheGatewayOnlyNodeThatItWasParentTo(t *testing.T) {
	slowtest.Mark(t)
	s := beginWith(t, dev.Options{Acceptors: 3, Spares: 1}, 100)
	gateway, err := s.cluster.AddGateway(s.ctx)
	s.must(err)
	load := func(name string) *config.Node {
		c, err := config.Load(s.node(name).Config)
		s.must(err)
		return c
	}
	caller := s.plainCaller("hospital-05", gateway.Name)
	var link string
	order := func(sequence uint64) {
		request := &api.AppendRequest{Writer: "ward", Sequence: sequence, Link: link, Key: "patient 7", Payload: []byte("5 mg")}
		s.await(func() error {
			res, err := caller.Append(s.ctx, request)
			link = res.GetLink()
			return err
		})
	}
	order(1)

	place := int(load(gateway.Name).Credentials.Key[0]) % 3 // its first choice of a parent
	name := []string{"n1", "n2", "n3"}[place]
	s.kill(name)
	stolen := load(name)
	answers := s.claimToBeAlone(stolen, place)
	s.await(func() error {
		if answers.Load() < 3 {
			return errors.New("the gateway has not asked the stolen key for news")
		}
		return nil
	})
	s.replace(swaps([]string{name}, "n4"))
	order(2)

	var orders atomic.Int64
	listener, err := new(net.ListenConfig).Listen(s.ctx, "tcp", stolen.ClientListen)
	s.must(err)
	web := &http.Server{
		Handler: http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
			asksTheWay := r.URL.Path == api.LogMembersProcedure || r.URL.Path == api.LogHeadProcedure
			if id := r.TLS.PeerCertificates[0].Subject.CommonName; id == gateway.Name && !asksTheWay {
				orders.Add(1)
			}
		}),
		TLSConfig: stolen.Credentials.ServerTLS(), ErrorLog: log.New(io.Discard, "", 0), ReadHeaderTimeout: time.Minute,
	}
	defer web.Close()
	go func() { _ = web.ServeTLS(listener, "", "") }()
	s.must(s.cluster.Stop(gateway.Name)) // so that it starts from genesis, where the stolen key has a seat
	s.start(gateway.Name)
	order(3)
	s.await(func() error {
		found, err := caller.Lookup(s.ctx, &api.LookupRequest{Key: "patient 7", Fresh: true})
		if err == nil && len(found.GetEntries()) != 3 {
			t.Errorf("a fresh lookup finds %d orders of 3", len(found.GetEntries()))
		}
		return err
	})
	if orders.Load() > 0 {
		t.Errorf("the released key was sent %d calls with orders or lookups", orders.Load())
	}
}

func TestAGatewayOnlyNodeThatIsRestartedWhenTheFoundersAreGoneServes(t *testing.T) {
	slowtest.Mark(t)
	s := beginWith(t, dev.Options{Acceptors: 3}, 100)
	gateway, err := s.cluster.AddGateway(s.ctx)
	s.must(err)
	withOldSeeds, err := os.ReadFile(gateway.Config)
	s.must(err)
	s.appendThrough(gateway.Name)()
	founders := s.acceptors()
	for _, name := range founders {
		s.replaceWithNew(name)
	}
	s.appendThrough(gateway.Name)()

	s.must(s.cluster.Stop(gateway.Name))
	s.must(os.WriteFile(gateway.Config, withOldSeeds, 0o600))
	s.start(gateway.Name)
	caller := s.plainCaller("hospital-04", gateway.Name)
	s.await(func() error {
		_, err := caller.Append(s.ctx, &api.AppendRequest{Writer: "ward", Sequence: 1, Payload: []byte("5 mg")})
		return err
	})
}
