package dial

import (
	"context"
	"errors"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// A world has one name, its name servers and its machines. Addresses that begin with 10 are silent, and those with 11 refuse.
type world struct {
	Dialer
	lookups, open atomic.Int32

	mu    sync.Mutex
	delay time.Duration
	ips   []string
	err   error
}

type fakeConn struct {
	net.Conn
	address string
	open    *atomic.Int32
}

func (c fakeConn) Close() error { c.open.Add(-1); return nil }

func inWorld(t *testing.T, test func(*testing.T, *world)) {
	synctest.Test(t, func(t *testing.T) {
		w := new(world)
		w.Dialer = Dialer{Life: t.Context(), book: newBook(w.resolve), connect: w.reach}
		test(t, w)
	})
}

func (w *world) answer(delay time.Duration, err error, ips ...string) {
	synctest.Wait()
	w.mu.Lock()
	defer w.mu.Unlock()
	w.delay, w.err, w.ips = delay, err, ips
}

func (w *world) resolve(ctx context.Context, _ string) ([]string, error) {
	w.lookups.Add(1)
	w.mu.Lock()
	delay, ips, err := w.delay, slices.Clone(w.ips), w.err
	w.mu.Unlock()
	select {
	case <-time.After(delay):
		return ips, err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (w *world) reach(ctx context.Context, address string) (net.Conn, error) {
	switch {
	case strings.HasPrefix(address, "10."):
		<-ctx.Done()
		return nil, ctx.Err()
	case strings.HasPrefix(address, "11."):
		return nil, errors.New("refused")
	case strings.HasPrefix(address, "12."): // far away, and connects whether or not it is still wanted
		time.Sleep(time.Second)
	}
	w.open.Add(1)
	return fakeConn{address: address, open: &w.open}, nil
}

// want dials the name. The times are those of the bubble's clock, and so are exact.
func (w *world) want(t *testing.T, ip string, after time.Duration) {
	t.Helper()
	began := time.Now()
	conn, err := w.Dial(t.Context(), "n1.test:7400")
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	if got, took := conn.(fakeConn).address, time.Since(began); got != ip+":7400" || took != after {
		t.Errorf("reached %s after %v, want %s after %v", got, took, ip, after)
	}
}

func TestEveryAddressOfANameIsTried(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.answer(0, nil, "10.0.0.1", "11.0.0.1", "10.0.0.2", "1.0.0.1")
		w.want(t, "1.0.0.1", 2*headStart)
		w.want(t, "1.0.0.1", 0)
		time.Sleep(silentFor)
		w.want(t, "1.0.0.1", 2*headStart)
	})
}

func TestALookupOutlastsItsCaller(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.answer(15*time.Second, nil, "1.0.0.1")
		for range 3 {
			ctx, cancel := context.WithTimeout(t.Context(), 4*time.Second)
			if _, err := w.Dial(ctx, "n1.test:7400"); !errors.Is(err, context.DeadlineExceeded) || !strings.Contains(err.Error(), "name server") {
				t.Errorf("got %v", err)
			}
			cancel()
		}
		w.want(t, "1.0.0.1", 3*time.Second)
		if n := w.lookups.Load(); n != 1 {
			t.Errorf("%d lookups", n)
		}
	})
}

func TestTheLastAddressServesWhileNameServersAreDown(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.answer(0, nil, "1.0.0.1")
		w.want(t, "1.0.0.1", 0)
		w.answer(time.Hour, nil)
		w.want(t, "1.0.0.1", headStart)
		w.want(t, "1.0.0.1", 0)
		time.Sleep(lookupTimeout)
		w.answer(0, &net.DNSError{Err: "server misbehaving", IsTemporary: true})
		w.want(t, "1.0.0.1", 0)

		w.answer(0, &net.DNSError{Err: "no such host", IsNotFound: true})
		if _, err := w.Dial(t.Context(), "n1.test:7400"); err == nil || !strings.Contains(err.Error(), "no such host") {
			t.Errorf("a name that was withdrawn gave %v", err)
		}
	})
}

func TestANameThatMovesIsFollowed(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.answer(0, nil, "1.0.0.1")
		w.want(t, "1.0.0.1", 0)
		w.answer(time.Millisecond, nil, "1.0.0.2") // the old machine still answers
		w.want(t, "1.0.0.2", time.Millisecond)

		w.answer(0, nil, "11.0.0.1")
		if _, err := w.Dial(t.Context(), "n1.test:7400"); err == nil || err.Error() != "refused" {
			t.Errorf("got %v", err)
		}
		w.answer(5*time.Second, nil, "1.0.0.3")
		w.want(t, "1.0.0.3", 5*time.Second)
	})
}

func TestAnUnpinnedDialWaitsForTheLookup(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.Unpinned = true
		w.answer(0, nil, "1.0.0.1")
		w.want(t, "1.0.0.1", 0)
		w.answer(5*time.Second, nil, "1.0.0.2")
		w.want(t, "1.0.0.2", 5*time.Second)
		w.answer(time.Hour, nil)
		w.want(t, "1.0.0.2", lookupTimeout)
	})
}

func TestTheLoserOfARaceIsClosed(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.answer(0, nil, "12.0.0.1", "1.0.0.1")
		w.want(t, "1.0.0.1", headStart)
		time.Sleep(time.Minute)
		if n := w.open.Load(); n != 0 {
			t.Errorf("%d connections are left", n)
		}
	})
}

func TestALookupGoesOnForTheDialersThatLive(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.answer(5*time.Second, nil, "1.0.0.1")
		life, end := context.WithTimeout(t.Context(), time.Second)
		defer end()
		w.book.lookUp(life, "n1.test")
		w.want(t, "1.0.0.1", 5*time.Second)
	})
}
