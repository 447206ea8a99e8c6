package console

import (
	"context"
	"encoding/json"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/consensus/safety"
	"example.com/kestrel/internal/enrol"
	"example.com/kestrel/internal/enrol/enroltest"
	"example.com/kestrel/internal/lab/sim/whole"
	"example.com/kestrel/internal/node"
	"example.com/kestrel/internal/node/config"
	"example.com/kestrel/internal/store/blockstore"
	"example.com/kestrel/ledger"
)

// A slow link stands in for a slow bucket. Each page of the history takes 0.8 s, and there are fifty.
func TestTheConsoleWaitsForALongSlowHistory(t *testing.T) {
	const entries = 50 * 256
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(time.Hour) // idle connections end
		var running sync.WaitGroup
		defer running.Wait()
		ctx, stop := context.WithTimeout(t.Context(), 5*time.Minute)
		defer stop()
		dial := startNode(ctx, t, &running)
		near := dial("near", 0)
		defer near.Close()
		w, err := near.NewWriter(ctx)
		check(t, err)
		for range entries {
			check(t, w.Send(ctx, "ann", []byte("warfarin"), func(*ledger.Receipt, error) {}))
		}
		check(t, w.Flush(ctx))
		c := &Console{watcher: &watcher{client: near}}
		if answer, err := c.find(ctx, strings.NewReader("ann")); err != nil || answer.Total != entries {
			t.Fatalf("on a quick link the console finds %d entries of %d: %v", answer.Total, entries, err)
		}

		far := dial("far", 800*time.Millisecond)
		defer far.Close()
		if history, err := far.Lookup(ctx, "ann", client.LookupOptions{Fresh: true}); err != nil || len(history.Entries) != entries {
			t.Fatalf("on a slow link the client itself does not get the history: %v", err)
		}
		c.watcher.client = far
		began := time.Now()
		if answer := browse(ctx, t, c, "ann"); answer.Error != "" || answer.Total != entries {
			t.Errorf("after %v the console finds %d entries of %d: %s", time.Since(began), answer.Total, entries, answer.Error)
		}
	})
}

func TestTheConsoleGivesUpOnALookupThatMakesNoProgress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(time.Hour) // idle connections end
		var running sync.WaitGroup
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		near := startNode(ctx, t, &running)("near", 0)
		defer near.Close()
		stop()
		running.Wait()
		began := time.Now()
		answer := browse(t.Context(), t, &Console{watcher: &watcher{client: near}}, "ann")
		if took := time.Since(began); !strings.Contains(answer.Error, "no progress for 30s") || took > lookupTimeout+time.Second {
			t.Errorf("after %v the console says %q", took, answer.Error)
		}
	})
}

// browse looks a key up as a browser does, at a server whose limits are shorter than the lookup.
func browse(ctx context.Context, t *testing.T, c *Console, key string) (answer found) {
	const address = "console:80"
	network := whole.NewNetwork()
	listener, err := network.Add("console").Listen(address)
	check(t, err)
	server := &http.Server{Handler: http.HandlerFunc(c.lookup), ReadTimeout: 10 * time.Second, WriteTimeout: 10 * time.Second}
	defer server.Close()
	go func() { _ = server.Serve(listener) }()
	desk := network.Add("browser")
	browser := &http.Transport{DialContext: func(ctx context.Context, _, address string) (net.Conn, error) { return desk.Dial(ctx, address) }}
	defer browser.CloseIdleConnections()
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+address, strings.NewReader(key))
	check(t, err)
	response, err := browser.RoundTrip(request)
	check(t, err)
	defer response.Body.Close()
	check(t, json.NewDecoder(response.Body).Decode(&answer))
	return answer
}

// startNode runs a log of one acceptor on a simulated network. It returns the way to make a client, on a machine of its own.
func startNode(ctx context.Context, t *testing.T, running *sync.WaitGroup) func(name string, roundTrip time.Duration) *client.Client {
	const peerAddress, clientAddress = "n1:7401", "n1:7400"
	dataDir := t.TempDir() // the index goes past the simulated disk
	network := whole.NewNetwork()
	server := network.Add("n1")
	authority := enroltest.Authority(t)
	credentials := enroltest.Credentials(t, authority, enrol.Identity{Name: "n1", Hospital: "north", Node: true, Seat: true})
	incarnation := enrol.NewIncarnation()
	genesis := &ledger.Genesis{
		Root: authority.Key(), Recovery: ledger.KeyOf(enrol.NewKey()), Policy: ledger.Policy{LeastAcceptors: 1, LeastMatchmakers: 1},
		Founders: []ledger.Founder{{
			Enrolment: *credentials.Enrolment, Incarnation: incarnation, Acceptor: true, Matchmaker: true,
			PeerAddress: peerAddress, ClientAddress: clientAddress,
		}},
	}
	check(t, blockstore.CreateOn(server.FS(), dataDir, safety.NewHardState(incarnation)))
	machine := node.Machine{
		FS: server.FS(), Now: time.Now, Dial: server.Dial, ListenPeers: server.Listen,
		Listen: func(_, address string) (net.Listener, error) { return server.Listen(address) },
	}
	settings := &config.Node{
		Name: "n1", Genesis: genesis, DataDir: dataDir, Credentials: credentials, LinkBytes: 1 << 30, BackgroundBytes: 1 << 30,
		PeerListen: peerAddress, PeerAdvertise: peerAddress, ClientListen: clientAddress, ClientAdvertise: clientAddress,
	}
	quiet := slog.New(slog.DiscardHandler)
	running.Go(func() {
		if err := node.Run(ctx, machine, settings, quiet); err != nil {
			t.Error(err)
		}
	})
	viewer := enroltest.Credentials(t, authority, enrol.Identity{Name: "pharmacy", Hospital: "north", Writer: true, Reader: true})
	profile := &client.Profile{
		Genesis: genesis, Root: viewer.Root, Certificate: viewer.Certificate, Key: viewer.PrivateKey, Addresses: []string{clientAddress},
	}
	return func(name string, roundTrip time.Duration) *client.Client {
		desk := network.Add(name)
		desk.Distance = roundTrip / 2
		dial := func(ctx context.Context, _, address string) (net.Conn, error) { return desk.Dial(ctx, address) }
		cl, err := client.Dial(ctx, profile, client.Options{DialContext: dial, Logger: quiet})
		check(t, err)
		return cl
	}
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
