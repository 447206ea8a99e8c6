package peer

import (
	"context"
	"fmt"
	"net"
	"os"
	"sync"
	"time"

	"example.com/kestrel/internal/await"
)

const (
	quickDialTimeout = 2 * time.Second // one lost packet
	minDialTimeout   = 2 * quickDialTimeout
	maxDialTimeout   = 8 * quickDialTimeout // frames for a silent peer are kept this long

	// unclaimedFor is how long a slow dial's connection waits for the next call. Callers retry sooner.
	unclaimedFor = 2 * quickDialTimeout
)

// A Dialer makes connections that soon notice a lost machine, across short round trips and long ones. It is safe for concurrent use.
//
// TCP repeats a lost SYN ever more seldom, so after a cut a new dial connects sooner than an old one.
// Across a long round trip only an old dial connects at all. So one slow dial to each address goes on beside the quick ones.
type Dialer struct {
	ctx     context.Context
	dial    func(context.Context, string) (net.Conn, error)
	timeout *await.Timeout // of a slow dial

	mu   sync.Mutex
	slow map[string]*attempt // by address
}

// An attempt is one dial.
type attempt struct {
	began   time.Time
	abandon context.CancelFunc
	outcome chan dialled // unbuffered, so a connection has one owner at a time
	ended   bool         // guarded by the dialer's lock
}

type dialled struct {
	began time.Time
	conn  net.Conn
	err   error
}

// NewDialer returns a dialer whose dials end with ctx. A connection from dial must outlive the context that it was made with.
func NewDialer(ctx context.Context, dial func(context.Context, string) (net.Conn, error)) *Dialer {
	return &Dialer{ctx: ctx, dial: dial, timeout: await.NewTimeout(minDialTimeout, maxDialTimeout), slow: map[string]*attempt{}}
}

// Dial starts a dial, and waits up to quickDialTimeout for that or for the address's slow dial.
// If it gives up, and the address has no slow dial, its own goes on for a later call.
func (d *Dialer) Dial(ctx context.Context, address string) (net.Conn, error) {
	got := d.race(ctx, address)
	return got.conn, got.err
}

func (d *Dialer) race(ctx context.Context, address string) dialled {
	var slow chan dialled
	d.mu.Lock()
	if a := d.slow[address]; a != nil {
		slow = a.outcome
	}
	d.mu.Unlock()
	quick := d.start(address)
	for expired := time.After(quickDialTimeout); ; {
		select {
		case got := <-quick.outcome:
			d.abandonSlow(address)
			return got
		case got := <-slow:
			quick.abandon()
			if got.err == nil {
				return got
			}
			quick = d.start(address) // with the timeout that has just grown
		case <-expired:
			d.keepAsSlow(address, quick)
			return dialled{err: fmt.Errorf("dial %s: %w", address, os.ErrDeadlineExceeded)}
		case <-ctx.Done():
			quick.abandon()
			return dialled{err: ctx.Err()}
		}
	}
}

func (d *Dialer) start(address string) *attempt {
	wanted, abandon := context.WithCancel(d.ctx)
	a := &attempt{began: time.Now(), abandon: abandon, outcome: make(chan dialled)}
	go func() {
		defer d.forget(address, a)
		conn, err := d.connect(wanted, address)
		select {
		case a.outcome <- dialled{a.began, conn, err}:
			return
		case <-wanted.Done():
		case <-time.After(unclaimedFor):
		}
		if err == nil {
			_ = conn.Close()
		}
	}()
	return a
}

func (d *Dialer) connect(ctx context.Context, address string) (net.Conn, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	began := time.Now()
	finish := d.timeout.Start(cancel)
	conn, err := d.dial(ctx, address)
	if failure := finish(err); err != nil { // a connection that came just too late serves as well
		return nil, failure
	}
	watchTCP(conn, deadAfter(time.Since(began)))
	return conn, nil
}

func (d *Dialer) keepAsSlow(address string, a *attempt) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.slow[address] == nil && !a.ended {
		d.slow[address] = a
	} else {
		a.abandon()
	}
}

func (d *Dialer) abandonSlow(address string) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if a := d.slow[address]; a != nil {
		a.abandon()
		delete(d.slow, address)
	}
}

func (d *Dialer) forget(address string, a *attempt) {
	d.mu.Lock()
	defer d.mu.Unlock()
	a.abandon()
	a.ended = true
	if d.slow[address] == a {
		delete(d.slow, address)
	}
}

// waitingSince returns when the oldest slow dial began, or now if there is none.
func (d *Dialer) waitingSince() time.Time {
	d.mu.Lock()
	defer d.mu.Unlock()
	oldest := time.Now()
	for _, a := range d.slow {
		if a.began.Before(oldest) {
			oldest = a.began
		}
	}
	return oldest
}
