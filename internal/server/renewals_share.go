package server

import (
	"cmp"
	"context"
	"crypto/x509"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/await"
	"example.com/kestrel/internal/disclosure"
	"example.com/kestrel/internal/enrol"
	"example.com/kestrel/internal/pace"
	"example.com/kestrel/ledger"
)

// A key's holder chooses which nodes see its new certificate, so the nodes tell each other. Each certificate is the root key's word,
// so no node is trusted for more than passing it on, and nothing need be agreed.
//
// A node exchanges what is new with the two acceptors that follow its own key and answer. So the acceptors form a ring, which news
// goes round both ways at once. Every node holds every key's latest certificate, so no replacement loses one.

const (
	exchangePartners = 2
	// exchangeEvery is how often a node asks for news. It passes its own on after at most exchangeGap.
	exchangeEvery = 5 * time.Second
	exchangeGap   = 200 * time.Millisecond
	// exchangeAllEvery has everything sent again, for a certificate that was not yet valid by the receiver's clock.
	exchangeAllEvery = time.Hour
	exchangeTimeout  = 2 * time.Second
	// exchangePage bounds the certificates in one message.
	exchangePage = 256
	// firstExchangeWithin is how long a read waits at a node that has exchanged with no one since it started.
	firstExchangeWithin = time.Second
)

// An exchange is how far a node has got with one run of one acceptor.
type exchange struct {
	run         uint64
	sent, heard uint64 // serials, this node's and the acceptor's
	began       time.Time
}

// after returns the certificates that this node has learned after a serial, a page at most, and the serial of the last.
func (r *renewals) after(serial uint64) (certificates [][]byte, last uint64) {
	r.mu.RLock()
	defer r.mu.RUnlock()
	if serial >= r.serial {
		return nil, r.serial
	}
	news := slices.DeleteFunc(slices.Collect(maps.Values(r.latest)), func(one *renewal) bool { return one.serial <= serial || one.encoded == nil })
	slices.SortFunc(news, func(a, b *renewal) int { return cmp.Compare(a.serial, b.serial) })
	last = r.serial
	if len(news) > exchangePage {
		news, last = news[:exchangePage], news[exchangePage-1].serial
	}
	for _, one := range news {
		certificates = append(certificates, one.encoded)
	}
	return certificates, last
}

// learn notes each certificate that the root key has signed and that is valid now. It returns why any other was passed over.
func (s *rights) learn(certificates [][]byte) (refused error) {
	for _, encoded := range certificates {
		if s.renewals.holds(encoded) {
			continue
		}
		certificate, err := x509.ParseCertificate(encoded)
		var id enrol.Identity
		if err == nil {
			id, err = enrol.IdentityOf(certificate)
		}
		if err == nil && s.renewals.isNews(id.Key, issuedAt(certificate)) {
			if _, err = s.credentials.Verify(certificate); err == nil {
				s.renewals.note(&renewal{rights: id, issued: issuedAt(certificate), encoded: encoded})
			}
		}
		refused = cmp.Or(refused, err)
	}
	return refused
}

func (k keeper) ExchangeCertificates(ctx context.Context, req *api.ExchangeCertificatesRequest) (*api.ExchangeCertificatesResponse, error) {
	if len(req.Certificates) > exchangePage {
		return nil, wire(invalid("a request may have %d certificates", exchangePage))
	} else if !k.credentials.Seat || k.node.Status().Released() {
		return nil, wire(errKeepsNone)
	} else if err := k.quotas.meters.calls.spend(ctx, len(req.Certificates)); err != nil {
		return nil, wire(errOverRate)
	}
	known := k.rights.renewals
	refused := k.rights.learn(req.Certificates)
	res := &api.ExchangeCertificatesResponse{Run: known.run}
	switch {
	case !caller(ctx).Node && refused != nil:
		return nil, wire(invalid("%w", refused))
	case !caller(ctx).Node:
		return res, wire(known.save())
	case req.Run == known.run:
		res.Certificates, res.Last = known.after(req.After)
	default:
		res.Certificates, res.Last = known.after(0)
	}
	return res, nil
}

// keepExchanging runs until ctx ends.
func (s *rights) keepExchanging(ctx context.Context) {
	r := s.renewals
	progress := map[ledger.Key]*exchange{}
	for retry := pace.NewBackoff(exchangeGap, exchangeEvery); ; {
		rest := exchangeEvery
		if s.node.Status().Released() || s.exchangeWithSome(ctx, progress) {
			r.noteExchanged()
			retry = pace.NewBackoff(exchangeGap, exchangeEvery)
		} else {
			rest = retry.Next()
		}
		if !await.Sleep(ctx, exchangeGap) {
			return
		}
		select {
		case <-ctx.Done():
			return
		case <-r.unshared:
		case <-time.After(rest - exchangeGap):
		}
	}
}

// exchangeWithSome reports whether any acceptor has answered, or there is no other.
func (s *rights) exchangeWithSome(ctx context.Context, progress map[ledger.Key]*exchange) bool {
	ways := s.disclosures.Ways()
	maps.DeleteFunc(progress, func(key ledger.Key, _ *exchange) bool {
		return !slices.ContainsFunc(ways, func(w disclosure.Way) bool { return w.Key == key })
	})
	slices.SortFunc(ways, func(a, b disclosure.Way) int { return a.Key.Compare(b.Key) })
	next, _ := slices.BinarySearchFunc(ways, s.credentials.Key, func(w disclosure.Way, self ledger.Key) int { return w.Key.Compare(self) })
	answered := 0
	for untried := slices.Concat(ways[next:], ways[:next]); len(untried) > 0 && answered < exchangePartners; {
		some := untried[:min(len(untried), exchangePartners-answered)]
		untried = untried[len(some):]
		failures := make([]error, len(some))
		var calls sync.WaitGroup
		for i, w := range some {
			if progress[w.Key] == nil || time.Since(progress[w.Key].began) > exchangeAllEvery {
				progress[w.Key] = &exchange{began: time.Now()}
			}
			with := progress[w.Key]
			calls.Go(func() { failures[i] = s.exchangeWith(ctx, w.Client, with) })
		}
		calls.Wait()
		answered += len(slices.DeleteFunc(failures, func(err error) bool { return err != nil }))
	}
	return answered > 0 || len(ways) == 0
}

// exchangeWith goes on until neither side has another page. An acceptor that has started again may have lost its disk, so it is sent everything.
func (s *rights) exchangeWith(ctx context.Context, acceptor api.AccessClient, with *exchange) error {
	ctx, cancel := context.WithTimeout(ctx, exchangeTimeout)
	defer cancel()
	for more := true; more; {
		own, last := s.renewals.after(with.sent)
		res, err := acceptor.ExchangeCertificates(ctx, &api.ExchangeCertificatesRequest{Certificates: own, Run: with.run, After: with.heard})
		if code := connect.CodeOf(err); code == connect.CodeUnimplemented || code == connect.CodeNotFound {
			s.renewals.noteExchanged() // its program is older, and no read should wait for the roll
		}
		if err != nil {
			return err
		} else if len(res.Certificates) > exchangePage {
			return errors.New("it sent too many certificates")
		}
		_ = s.learn(res.Certificates) // one that has expired, or is of an earlier root key, gives no rights
		more = len(own) == exchangePage || len(res.Certificates) == exchangePage
		if res.Run != with.run && with.sent > 0 {
			last, more = 0, true
		}
		with.run, with.sent, with.heard = res.Run, last, res.Last
		more = more && !s.mayPutOffPages()
	}
	s.renewals.noteExchanged()
	return nil
}

// mayPutOffPages reports whether further pages can wait for the next exchange. At a replacement in a crowded log, hundreds of
// nodes get a new partner at once, and have nothing new for it. Acceptors, and a node's first exchange, never wait.
func (s *rights) mayPutOffPages() bool {
	select {
	case <-s.renewals.exchanged:
		return s.gatewayOnly && s.upstream.crowding() > 0
	default:
		return false
	}
}

// awaitFirstExchange keeps a newcomer from serving a certificate that the others know to be replaced.
func (r *renewals) awaitFirstExchange(ctx context.Context) {
	select {
	case <-r.exchanged:
		return
	default:
	}
	r.unshared.Raise()
	select {
	case <-r.exchanged:
	case <-ctx.Done():
	case <-time.After(firstExchangeWithin):
	}
}
