package sink

import (
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.com/kestrel/client"
	"example.com/kestrel/consumer"
)

func TestARepeatHasTheSameBodyUnderAnyLease(t *testing.T) {
	bodies, leases := make(chan string, 2), make(chan string, 2)
	receiver := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		bodies <- r.Header.Get("Idempotency-Key") + string(body)
		leases <- r.Header.Get("Kestrel-Era") + " " + r.Header.Get("Kestrel-Shard") + " " + r.Header.Get("Kestrel-Fence")
	}))
	defer receiver.Close()
	for _, lease := range []consumer.Lease{{Shard: 3, Fence: 12}, {Era: 1, Shard: 4, Fence: 13}} {
		s, err := Webhook{URL: receiver.URL}.Opener()(t.Context(), lease)
		if err == nil {
			_, err = s.Deliver(t.Context(), []client.Entry{{Position: 5}})
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	if first, second := <-bodies, <-bodies; first != second {
		t.Errorf("%s was repeated as %s", first, second)
	}
	if first, second := <-leases, <-leases; first != "0 3 12" || second != "1 4 13" {
		t.Errorf("the leases are given as %q and %q", first, second)
	}
}

// A firewall is a listener that can forget the connections that it has passed: nothing then comes back on them.
type firewall struct {
	net.Listener
	conns     chan net.Conn
	forgotten atomic.Int32
}

type passedConn struct {
	net.Conn
	wall *firewall
	born int32
}

func (f *firewall) Close() error { return nil }

func (f *firewall) Accept() (net.Conn, error) {
	if conn, open := <-f.conns; open {
		return passedConn{conn, f, f.forgotten.Load()}, nil
	}
	return nil, net.ErrClosed
}

func (f *firewall) dial(context.Context, string, string) (net.Conn, error) {
	ours, theirs := net.Pipe()
	f.conns <- theirs
	return ours, nil
}

func (c passedConn) Write(p []byte) (int, error) {
	if c.wall.forgotten.Load() > c.born {
		return len(p), nil
	}
	return c.Conn.Write(p)
}

func TestASilentConnectionOfHTTP2IsReplaced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		wall, http2 := &firewall{conns: make(chan net.Conn)}, new(http.Protocols)
		http2.SetUnencryptedHTTP2(true)
		receiver := &http.Server{Protocols: http2, ReadHeaderTimeout: time.Hour, Handler: http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
			_, _ = io.Copy(io.Discard, r.Body)
		})}
		go func() { _ = receiver.Serve(wall) }()
		defer receiver.Close()
		defer close(wall.conns)
		hook := Webhook{URL: "http://localhost/"}
		transport := hook.transport()
		transport.Protocols, transport.DialContext = http2, wall.dial
		web := &http.Client{Transport: transport, Timeout: answerTimeout}
		for try, answered := range []bool{true, false, true} {
			if err := hook.post(t.Context(), web, consumer.Lease{}, new(Post)); (err == nil) != answered {
				t.Errorf("try %d gives %v", try, err)
			}
			time.Sleep(time.Second)
			wall.forgotten.Add(1)
		}
	})
}
