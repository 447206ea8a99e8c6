package dial

import (
	"cmp"
	"context"
	"net"
	"slices"
	"time"
)

// A race is one dial of a name. It tries each address once. The next starts when one fails, or has had its head start.
type race struct {
	book       *book
	host, port string
	connect    Func

	waiting []string
	tried   []string
	running int
}

type outcome struct {
	ip   string
	conn net.Conn
	err  error
}

// run races the addresses that the lookup gives, or the last ones if it fails. With early set, the last ones also run beside a slow lookup.
func (r *race) run(ctx context.Context, l *lookup, early bool) (net.Conn, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	outcomes := make(chan outcome) // unbuffered, so a connection has one owner at a time
	answered := l.done
	var slow, next <-chan time.Time
	if early {
		slow = time.After(headStart - time.Since(l.began))
	}
	var failure error
	for {
		select {
		case <-slow:
			r.readBook()
		case <-answered:
			answered, slow = nil, nil
			r.readBook()
		case <-next:
		case got := <-outcomes:
			if got.err == nil {
				r.book.noteWinner(r.host, r.tried, got.ip)
				return got.conn, nil
			}
			r.running--
			failure = cmp.Or(failure, got.err)
		case <-ctx.Done():
			return nil, r.failed(cmp.Or(r.unanswered(ctx), ctx.Err()))
		}
		switch {
		case len(r.waiting) > 0:
			r.startNext(ctx, outcomes)
			next = time.After(headStart)
		case r.running == 0 && answered == nil:
			return nil, cmp.Or(failure, r.failed(l.err))
		}
	}
}

func (r *race) readBook() {
	r.waiting = slices.DeleteFunc(r.book.addresses(r.host), func(ip string) bool { return slices.Contains(r.tried, ip) })
}

func (r *race) startNext(ctx context.Context, outcomes chan<- outcome) {
	ip := r.waiting[0]
	r.waiting, r.tried = r.waiting[1:], append(r.tried, ip)
	r.running++
	go func() {
		conn, err := r.connect(ctx, net.JoinHostPort(ip, r.port))
		select {
		case outcomes <- outcome{ip, conn, err}:
		case <-ctx.Done():
			if err == nil {
				_ = conn.Close()
			}
		}
	}()
}

// unanswered blames the name servers if the caller gave up before there was an address to try.
func (r *race) unanswered(ctx context.Context) error {
	if len(r.tried) > 0 {
		return nil
	}
	return &net.DNSError{UnwrapErr: ctx.Err(), Err: "no name server has answered yet", Name: r.host, IsTimeout: true}
}

func (r *race) failed(err error) error {
	return &net.OpError{Op: "dial", Net: "tcp", Err: cmp.Or[error](err, &net.DNSError{Err: "no address is known", Name: r.host})}
}
