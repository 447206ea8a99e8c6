package whole

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/enrol"
	"example.com/kestrel/internal/enrol/enroltest"
	"example.com/kestrel/internal/peer"
	"example.com/kestrel/ledger"
)

// Connecting takes a round trip, and a handshake two more. Each has longer after it has run out of time.
func TestNodesConnectAcrossVeryLongRoundTrips(t *testing.T) {
	for _, roundTrip := range []time.Duration{2 * time.Second, 3 * time.Second, 4500 * time.Millisecond} {
		if err := sendAcross(t, roundTrip); err != nil {
			t.Errorf("at a round trip of %v: %v", roundTrip, err)
		}
	}
}

// A reply to a fetch must not go stale while its connection opens, since that has closed again before the next reply.
// At this round trip a newcomer's stretched timeout has it fetch every 22 s, and then ever more seldom.
func TestAFarNewcomerGetsRepliesToItsFetches(t *testing.T) {
	const pause = 22 * time.Second
	if err := sendEvery(t, pause, peer.Fetched, 200*time.Millisecond); err != nil {
		t.Errorf("at a round trip of 0.2 s: %v", err)
	}
	if err := sendEvery(t, pause, peer.Fetched, 1600*time.Millisecond); err != nil {
		t.Errorf("at a round trip of 1.6 s: %v", err)
	}
}

// sendAcross has one node send to another for as long as an append may wait.
func sendAcross(t *testing.T, roundTrip time.Duration) error {
	return sendEvery(t, pollEvery, peer.Control, roundTrip)
}

// sendEvery is sendAcross, with a given topic and time between frames.
func sendEvery(t *testing.T, pause time.Duration, topic peer.Topic, roundTrip time.Duration) error {
	var arrived atomic.Bool
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(idleConnectionsEnd)
		network, authority := NewNetwork(), enroltest.Authority(t)
		var nodes []*peer.Network
		var last ledger.Key
		for _, name := range []string{"near", "far"} {
			m := network.Add(name)
			m.Distance = roundTrip / 4
			credentials := enroltest.Credentials(t, authority, enrol.Identity{Name: name, Hospital: name, Node: true})
			n, err := peer.Listen(peer.Config{
				Listen: name + ":" + peerPort, Credentials: credentials, Logger: slog.New(slog.DiscardHandler), Dial: m.Dial, Bind: m.Listen,
				Receive: func(ledger.Key, peer.Topic, []byte) error {
					arrived.Store(true)
					return nil
				},
			})
			if err != nil {
				t.Fatal(err)
			}
			defer n.Close()
			nodes, last = append(nodes, n), credentials.Key
		}
		nodes[0].Learn(last, nodes[1].Address())
		for began := time.Now(); !arrived.Load() && time.Since(began) < 45*time.Second; time.Sleep(pause) {
			nodes[0].Send(last, topic, []byte("heartbeat"))
		}
	})
	if !arrived.Load() {
		return errors.New("no frame arrives, though the network loses nothing")
	}
	return nil
}

// A new client's first call takes three round trips, which its search for the members must outlast.
func TestANewClientConnectsAcrossALongRoundTrip(t *testing.T) {
	withCluster(t, func(c *cluster) {
		for _, roundTrip := range []time.Duration{500 * time.Millisecond, 1200 * time.Millisecond} {
			if err := c.connectAcross(fmt.Sprint("ward-", roundTrip.Milliseconds()), roundTrip); err != nil {
				c.t.Errorf("at a round trip of %v: %v", roundTrip, err)
			}
		}
	})
}

// connectAcross has a new client try to connect and append for as long as an append may wait.
func (c *cluster) connectAcross(name string, roundTrip time.Duration) error {
	ward := c.network.Add(name)
	ward.Distance = roundTrip / 2
	credentials := enroltest.Credentials(c.t, c.authority, enrol.Identity{Name: name, Hospital: "at-a1", Writer: true})
	profile := &client.Profile{
		Genesis: c.genesis, Root: credentials.Root, Certificate: credentials.Certificate, Key: credentials.PrivateKey,
		Enrolment: credentials.Enrolment, Addresses: []string{c.seats[0].config.ClientAdvertise},
	}
	ctx, cancel := context.WithTimeout(c.ctx, 45*time.Second)
	defer cancel()
	cl, err := client.Dial(ctx, profile, client.Options{DialContext: dialer(ward)})
	if err != nil {
		return err
	}
	defer cl.Close()
	w, err := cl.NewWriter(ctx)
	if err == nil {
		_, err = w.Append(ctx, "", []byte("order"))
	}
	return err
}
