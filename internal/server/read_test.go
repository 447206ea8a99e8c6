package server_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/holder/holdertest"
	"example.com/kestrel/internal/server"
	"example.com/kestrel/ledger"
)

const (
	busyPacks, busyPackEntries = 60, 10
	busyPayloadBytes           = 1 << 10
)

// fillBusy adds a block of the peak's shape: a pack from each of many hospitals. Entry n has the key "key-n".
func (n *node) fillBusy() {
	n.leader.Lock()
	defer n.leader.Unlock()
	var entries []ledger.Entry
	noise := rand.NewChaCha8([32]byte{})
	for i := range busyPacks * busyPackEntries {
		e := ledger.Entry{
			Origin: fmt.Sprint("hospital-", i/busyPackEntries), System: "pharmacy", Writer: "w", Sequence: uint64(i%busyPackEntries + 1),
			Key: fmt.Sprint("key-", i), Payload: make([]byte, busyPayloadBytes),
		}
		_, _ = noise.Read(e.Payload)
		entries = append(entries, e)
	}
	n.leader.Add(state.Controls{}, entries...)
}

// A countingLog counts the bodies that reads ask for.
type countingLog struct {
	server.Log
	bodies *atomic.Int64
}

func (l countingLog) ReadSome(ctx context.Context, from ledger.Height, maxBytes int, needed archive.Choice) (*ledger.Span, error) {
	return l.Log.ReadSome(ctx, from, maxBytes, func(listing *ledger.Listing, first ledger.Position) bool {
		if !needed(listing, first) {
			return false
		}
		l.bodies.Add(1)
		return true
	})
}

func TestAShortReadGetsOnlyThePacksThatItNeeds(t *testing.T) {
	var bodies atomic.Int64
	c := start(t, func(config *server.Config) { config.Log = countingLog{config.Log, &bodies} }).grpc()
	c.fillBusy()
	const whole = busyPacks * busyPackEntries * busyPayloadBytes
	for _, read := range []struct {
		request          *api.ReadRequest
		bodies, maxBytes int
	}{
		{&api.ReadRequest{Spans: true, Fresh: true}, busyPacks, 2 * whole},
		{&api.ReadRequest{Spans: true, From: 19, Limit: 2}, 2, whole / 8},
		{&api.ReadRequest{Spans: true, Selections: true, Last: 1}, 1, 3 * busyPayloadBytes},
		{&api.ReadRequest{Spans: true, Key: "key-333"}, 1, 3 * busyPayloadBytes},
		{&api.ReadRequest{Origin: "hospital-7"}, 1, 2 * busyPackEntries * busyPayloadBytes},
		{&api.ReadRequest{Key: "no such key"}, 0, 100},
	} {
		res, err := c.log.ReadPage(t.Context(), read.request)
		c.must(err)
		size, got := proto.Size(res), int(bodies.Swap(0))
		if t.Logf("%v: %d bytes", read.request, size); got != read.bodies || size > read.maxBytes || size < read.bodies*busyPayloadBytes {
			t.Errorf("%v read %d bodies and gave %d bytes", read.request, got, size)
		}
	}
	c.post("Log/Receipt", `{"position":333}`, 200, "key-333")
	if got := bodies.Load(); got != 1 {
		t.Errorf("a receipt read %d bodies", got)
	}
}

func TestAFilteredFollowerAtAReplicaWaitsOnlyForItsOwnPacks(t *testing.T) {
	var bodies atomic.Int64
	n := start(t, func(config *server.Config) { config.Log = countingLog{config.Log, &bodies} })
	n.fillBusy()
	log := n.grpc().log
	_, err := log.ReadPage(t.Context(), &api.ReadRequest{Key: "no such key", Fresh: true}) // the node now has the block
	n.must(err)
	n.replica.Store(true)
	_, err = log.ReadPage(t.Context(), &api.ReadRequest{Origin: "hospital-7", Follow: true})
	n.must(err)
	if got := bodies.Load(); got != 1 {
		t.Errorf("it read %d bodies", got)
	}
}

func TestAReadCanStartFromATime(t *testing.T) {
	c := start(t).curl()
	c.fill("a", "b", "c", "d")
	since := func(height ledger.Height) string {
		c.leader.Lock()
		defer c.leader.Unlock()
		return fmt.Sprintf(`"%d"`, c.leader.Block(1).Time+uint64(height)-1)
	}
	c.post("Log/ReadPage", `{"since_unix_ms":1}`, 200, `"from":"0"`)
	c.post("Log/ReadPage", `{"since_unix_ms":`+since(4)+`}`, 200, `"from":"2"`, `"payload":"Yw=="`, `"unix_ms":`+since(4))
	c.post("Log/ReadPage", `{"since_unix_ms":`+since(99)+`}`, 200, `"from":"4"`, `"entries":[]`)
	c.post("Log/ReadPage", `{"since_unix_ms":1,"last":1}`, 400, "REASON_INVALID")
}

func TestAnAcceptorsReadersWaitForWhatAppendsLeaveAndAreThenRefused(t *testing.T) {
	var claimed atomic.Int64
	var full atomic.Bool
	n := start(t, func(config *server.Config) {
		config.Spare = func(bytes int) time.Duration {
			if claimed.Add(int64(bytes)); full.Load() {
				return time.Hour
			}
			return 0
		}
	})
	n.fillBusy()
	c := n.curl()
	if c.post("Log/ReadPage", `{"fresh":true}`, 200); claimed.Load() < busyPacks*busyPackEntries*busyPayloadBytes {
		t.Fatalf("a read of a whole block claimed %d bytes", claimed.Load())
	}

	full.Store(true)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	const hospitals, readsEach = 8, 30
	ended := make(chan error, hospitals*readsEach)
	for i := range hospitals {
		reader := n.system(fmt.Sprint("hospital-", i))
		for range readsEach {
			go func() {
				_, err := reader.log.ReadPage(ctx, &api.ReadRequest{Last: 1})
				ended <- err
			}()
		}
	}
	n.wantReason(<-ended, api.Reason_REASON_BUSY)
	c.post("Log/Append", order(1, "appends go on"), 200)
	full.Store(false)
	cancel()
	for served := false; !served; time.Sleep(time.Millisecond) {
		_, err := n.grpc().log.ReadPage(t.Context(), &api.ReadRequest{Last: 1})
		served = err == nil
	}
}

func TestALeaverTellsItsReaders(t *testing.T) {
	c := start(t).curl()
	c.post("Log/ReadPage", `{}`, 200, `"leaving":false`)
	c.lead(func(l *holdertest.Leader) { l.Command(ledger.Replacing("n1=n4")) })
	c.post("Log/ReadPage", `{}`, 200, `"leaving":true`)
}
