package e2e

import (
	"context"
	"crypto/rand"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os/exec"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/dev"
	"example.com/kestrel/internal/lab/bucket"
	"example.com/kestrel/internal/lab/slowtest"
	"example.com/kestrel/ledger"
)

// In these stories no node lies, and each call once went on for ever.

// beginQuiet starts three acceptors, and ends the load.
func beginQuiet(t *testing.T, options dev.Options) *story {
	options.Acceptors = 3
	s := beginWith(t, options, 100)
	s.load.Stop()
	s.must(s.load.Wait().Err())
	return s
}

// appendNoise appends random entries one by one, so each has a block of its own, and returns them.
func (s *story) appendNoise(w *client.Writer, count, size int) (payloads [][]byte) {
	for range count {
		payload := make([]byte, size)
		rand.Read(payload)
		_, err := w.Append(s.ctx, "", payload)
		s.must(err)
		payloads = append(payloads, payload)
	}
	return payloads
}

func (s *story) newWriter(c *client.Client) *client.Writer {
	w, err := c.NewWriter(s.ctx)
	s.must(err)
	return w
}

// resendUntilAnswered sends a writer's entries again from its first, and returns that one's answer.
// It does so as a script would: with a new client each time, which soon gives up.
func (s *story) resendUntilAnswered(id string, payloads [][]byte) (receipt *ledger.Receipt, err error) {
	s.await(func() error {
		c := s.dial(client.Options{Timeout: 2 * time.Second})
		defer c.Close()
		w, failed := c.ResumeWriter(id, 1)
		s.must(failed)
		answered := make(chan struct{})
		s.must(w.Send(s.ctx, "", payloads[0], func(r *ledger.Receipt, failed error) {
			receipt, err = r, failed
			close(answered)
		}))
		for _, payload := range payloads[1:] {
			_ = w.Send(s.ctx, "", payload, func(*ledger.Receipt, error) {}) // the writer may have stopped
		}
		<-answered
		if client.Retryable(err) {
			return err
		}
		return nil
	})
	return receipt, err
}

func TestAResendWhoseBodyIsDiscardedIsAnswered(t *testing.T) {
	s := beginQuiet(t, dev.Options{Retain: 32 << 20})
	c := s.dial(client.Options{})
	w, filler := s.newWriter(c), s.newWriter(c)
	from, err := c.End(s.ctx, true)
	s.must(err)
	orders := s.appendNoise(w, 40, 20<<10) // too large to ride in their blocks, whose outlines outlast them
	for _, name := range s.acceptors() {
		at := s.dial(client.Options{Node: name})
		s.await(func() error {
			s.appendNoise(filler, 8, 900<<10)
			for _, err := range at.Read(s.ctx, client.Query{From: from + ledger.Position(len(orders)) - 1, Limit: 1}) {
				if _, gone := errors.AsType[*client.GoneError](err); gone {
					return nil
				}
			}
			return errors.New(name + " can still read the orders")
		})
	}
	if _, err := s.resendUntilAnswered(w.ID(), orders); !errors.Is(err, client.ErrUntraceable) {
		t.Errorf("the resend got %v", err)
	}
}

// One read from the archive takes longer than a call may, and the whole search longer than a client waits.
func TestAResendFromFarBackInARemoteArchiveIsAnswered(t *testing.T) {
	if !*long {
		t.Skip("needs -long")
	}
	const orders, roundTrip = 6, 400 * time.Millisecond
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = listener.Close() })
	go func() { _ = bucket.Serve(listener, 0) }() // it ends with the listener
	var far atomic.Bool
	var delayed atomic.Int64
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: listener.Addr().String()})
	proxy.ErrorHandler = func(w http.ResponseWriter, _ *http.Request, _ error) { w.WriteHeader(http.StatusBadGateway) }
	remote := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if far.Load() {
			delayed.Add(1)
			time.Sleep(roundTrip)
		}
		proxy.ServeHTTP(w, r)
	}))
	t.Cleanup(remote.Close)
	s := beginQuiet(t, dev.Options{
		Retain: 1 << 20, Archive: bucket.URL(remote.Listener.Addr().String()),
		Prepare: func(_ string, cmd *exec.Cmd) { cmd.Env = append(cmd.Environ(), bucket.Environment()...) },
	})
	c := s.dial(client.Options{})
	w, filler := s.newWriter(c), s.newWriter(c)
	position, err := c.End(s.ctx, true)
	s.must(err)
	var sent [][]byte
	for range orders {
		sent = append(sent, s.appendNoise(w, 1, 100)...)
		s.appendNoise(filler, 10, 900<<10) // so each order is in an archive object of its own
	}
	// Outlines go only when more of them have come, and keyed entries make large ones.
	last := s.awaitStatus(func(*client.Status) bool { return true }).Height
	for _, name := range s.acceptors() {
		s.await(func() error {
			for range 500 {
				s.must(filler.Send(s.ctx, rand.Text(), []byte("x"), func(*ledger.Receipt, error) {}))
			}
			s.must(filler.Flush(s.ctx))
			if s.metric(name, "held_from_height") <= float64(last) {
				return errors.New(name + " still has the orders' outlines")
			}
			return nil
		})
	}
	far.Store(true)
	receipt, err := s.resendUntilAnswered(w.ID(), sent[:1])
	if s.must(err); receipt.Position != position {
		t.Errorf("the resend is at %d, and the first was at %d", receipt.Position, position)
	}
	if delayed.Load() < orders {
		t.Errorf("the search made only %d requests to the archive", delayed.Load())
	}
}

// A read that is behind takes chunks from several nodes. The first to finish its chunk is given the rest of a slower one's, and then freezes.
func TestAReadOutlivesTheNodeThatOvertook(t *testing.T) {
	slowtest.Mark(t)
	const entries = 1000
	s := beginQuiet(t, dev.Options{})
	w := s.newWriter(s.dial(client.Options{}))
	payload := make([]byte, 4<<10)
	for i := range entries {
		rand.Read(payload)
		s.must(w.Send(s.ctx, "", payload, func(*ledger.Receipt, error) {}))
		if i%50 == 0 {
			s.must(w.Flush(s.ctx))
		}
	}
	s.must(w.Flush(s.ctx))

	var slow atomic.Value // the address of the node that is read first
	var frozen string
	askedFrom := map[string]ledger.Position{}
	onFeed := func(name string, from ledger.Position) {
		node := s.node(name)
		slow.CompareAndSwap(nil, strings.TrimPrefix(node.ClientURL, "https://"))
		if from < askedFrom[name] && frozen == "" {
			frozen = name
			s.must(syscall.Kill(node.PID, syscall.SIGSTOP))
			t.Cleanup(func() { _ = syscall.Kill(node.PID, syscall.SIGCONT) })
		}
		askedFrom[name] = from
	}
	unreachable := strings.TrimPrefix(s.node("n3").ClientURL, "https://") // or it might finish a chunk too, and take over in its turn
	c := s.dial(client.Options{
		Logger: slog.New(feedWatcher{slog.DiscardHandler, onFeed}),
		DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
			if address == unreachable {
				return nil, errors.New("no route")
			}
			conn, err := new(net.Dialer).DialContext(ctx, network, address)
			return thinConn{conn, func() bool { return slow.Load() == address }}, err
		},
	})
	read := 0
	for _, err := range c.Read(s.ctx, client.Query{Fresh: true}) {
		if err != nil {
			t.Fatalf("with %s frozen, after %d entries: %v", frozen, read, err)
		}
		read++
		if read == 300 { // past the first chunk, so the rest need not be slow
			slow.Store("")
		}
	}
	if read < entries || frozen == "" {
		t.Errorf("read %d of %d entries, with %q frozen", read, entries, frozen)
	}
}

// A feedWatcher is told, on a reader's own goroutine, of each node that it is about to ask.
type feedWatcher struct {
	slog.Handler
	onFeed func(node string, from ledger.Position)
}

func (feedWatcher) Enabled(context.Context, slog.Level) bool { return true }

func (w feedWatcher) Handle(_ context.Context, r slog.Record) error {
	if r.Message == "reading" {
		values := map[string]any{}
		r.Attrs(func(a slog.Attr) bool { values[a.Key] = a.Value.Any(); return true })
		w.onFeed(values["node"].(string), values["from"].(ledger.Position))
	}
	return nil
}

// A thinConn brings about 800 kB a second while it is thin.
type thinConn struct {
	net.Conn
	thin func() bool
}

func (c thinConn) Read(p []byte) (int, error) {
	if !c.thin() {
		return c.Conn.Read(p)
	}
	time.Sleep(10 * time.Millisecond)
	return c.Conn.Read(p[:min(len(p), 8<<10)])
}
