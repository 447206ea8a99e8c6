package dial

import (
	"context"
	"errors"
	"net"
	"slices"
	"sync"
	"time"
)

const (
	// lookupTimeout outlasts a dead first name server for each of the five search domains that a pod may have.
	lookupTimeout = 40 * time.Second
	// silentFor is how long an address that lost a race is tried last.
	silentFor = time.Minute
	// maxNames bounds the book, since members' names come from other machines.
	maxNames = 4096
)

var processBook = newBook((&net.Resolver{Dial: dialNameServer}).LookupHost)

// A book has each name's last addresses, and at most one lookup of it that is under way.
type book struct {
	resolve func(ctx context.Context, host string) ([]string, error)

	mu      sync.Mutex
	known   map[string][]knownAddress
	pending map[string]*lookup
}

type knownAddress struct {
	ip          string
	silentUntil time.Time
}

// A lookup ends when it is answered, after lookupTimeout, or when the life of every dialer that joined it has ended.
type lookup struct {
	began  time.Time
	cancel context.CancelFunc
	lives  map[<-chan struct{}]func() bool // guarded by the book's lock; each value stops watching its life
	done   chan struct{}
	err    error // set before done is closed
}

func newBook(resolve func(context.Context, string) ([]string, error)) *book {
	return &book{resolve: resolve, known: map[string][]knownAddress{}, pending: map[string]*lookup{}}
}

// lookUp joins the host's lookup, or starts one.
func (b *book) lookUp(life context.Context, host string) *lookup {
	b.mu.Lock()
	defer b.mu.Unlock()
	l := b.pending[host]
	if l == nil {
		ctx, cancel := context.WithTimeout(context.Background(), lookupTimeout)
		l = &lookup{began: time.Now(), cancel: cancel, lives: map[<-chan struct{}]func() bool{}, done: make(chan struct{})}
		b.pending[host] = l
		go func() {
			ips, err := b.resolve(ctx, host)
			b.finish(host, l, ips, err)
		}()
	}
	if l.lives[life.Done()] == nil {
		l.lives[life.Done()] = context.AfterFunc(life, func() { b.leave(host, l, life.Done()) })
	}
	return l
}

func (b *book) leave(host string, l *lookup, life <-chan struct{}) {
	b.mu.Lock()
	defer b.mu.Unlock()
	delete(l.lives, life)
	if len(l.lives) == 0 && b.pending[host] == l {
		delete(b.pending, host)
		l.cancel()
	}
}

// finish keeps the host's last addresses unless a name server has given others, or has said that there are none.
func (b *book) finish(host string, l *lookup, ips []string, err error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	defer close(l.done)
	l.err = err
	l.cancel()
	for _, stop := range l.lives {
		stop()
	}
	if b.pending[host] != l {
		return
	}
	delete(b.pending, host)
	if err == nil {
		b.replace(host, ips)
	} else if refusal, ok := errors.AsType[*net.DNSError](err); ok && refusal.IsNotFound {
		delete(b.known, host)
	}
}

func (b *book) replace(host string, ips []string) {
	addresses := make([]knownAddress, len(ips))
	for i, ip := range ips {
		addresses[i].ip = ip
		if at := slices.IndexFunc(b.known[host], func(a knownAddress) bool { return a.ip == ip }); at >= 0 {
			addresses[i] = b.known[host][at]
		}
	}
	delete(b.known, host)
	for other := range b.known {
		if len(b.known) < maxNames {
			break
		}
		delete(b.known, other)
	}
	b.known[host] = addresses
}

// addresses returns the host's last addresses in the resolver's order, but with the silent ones last.
func (b *book) addresses(host string) []string {
	b.mu.Lock()
	defer b.mu.Unlock()
	var first, last []string
	for _, a := range b.known[host] {
		if time.Now().Before(a.silentUntil) {
			last = append(last, a.ip)
		} else {
			first = append(first, a.ip)
		}
	}
	return append(first, last...)
}

// noteWinner marks as silent the addresses that were tried before the one that answered.
func (b *book) noteWinner(host string, tried []string, winner string) {
	b.mu.Lock()
	defer b.mu.Unlock()
	losers := tried[:slices.Index(tried, winner)]
	for i, a := range b.known[host] {
		if a.ip == winner {
			b.known[host][i].silentUntil = time.Time{}
		} else if slices.Contains(losers, a.ip) {
			b.known[host][i].silentUntil = time.Now().Add(silentFor)
		}
	}
}

// dialNameServer ends a query with its lookup. The resolver would wait out its own timeout for a server that is silent.
func dialNameServer(ctx context.Context, network, address string) (net.Conn, error) {
	conn, err := new(net.Dialer).DialContext(ctx, network, address)
	if err == nil {
		context.AfterFunc(ctx, func() { _ = conn.Close() })
	}
	return conn, err
}
