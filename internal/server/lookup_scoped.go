package server

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/pack"
	patients "example.com/kestrel/internal/scope"
	"example.com/kestrel/ledger"
)

// A key may look up so many patients outside its scope at one node: a burst, as when a ward is moved, and then a steady rate.
// Further lookups of one patient are free for about an hour, since a bridge makes one for each message.
const (
	outsideBurst     = 200
	outsidePerSecond = 2
	outsideFreeFor   = time.Hour
)

var (
	errNotHeld     = errors.New("this node does not hold all of the key's entries")
	errManyOutside = fmt.Errorf("%w: a key may look up %d patients outside its hospital's scope at once, and then %d a second",
		errBusy, outsideBurst, outsidePerSecond)
)

// grantLookup requires that a lookup may give some positions of a block. At a scoped node, errNotHeld says to pass it on.
// Entries that are not owed take a user and a purpose, even if the key is now the hospital's patient. They are limited, and recorded first.
func (s *lookupServer) grantLookup(ctx context.Context, req *api.LookupRequest, b *ledger.Block, positions []ledger.Position) error {
	waiting, cancel := context.WithTimeout(ctx, lookupTime)
	defer cancel()
	_, err := s.grant(waiting, b, positions)
	switch {
	case err == nil || req.OwedOnly || req.User == "":
		return err
	case s.held != nil:
		return errNotHeld
	case !s.outside.allow(callOf(ctx), pack.HashKey(req.Key)):
		return s.quotas.refuse(callOf(ctx), errManyOutside)
	case !errors.Is(err, patients.ErrTooFast): // which is said only of entries that are owed
		noteOutOfScope(ctx)
	}
	return nil
}

// outsideLookups limits the lookups that go outside a scope. The zero value is ready.
type outsideLookups struct {
	mu sync.Mutex
	// By the keys of the caller and the sender. Otherwise any node could use up a caller's share in its name.
	accounts map[[2]ledger.Key]*outsideAccount
}

type outsideAccount struct {
	limiter *rate.Limiter
	paid    map[pack.KeyHash]bool
	since   time.Time // when paid was last emptied
}

func (o *outsideLookups) allow(c *call, patient pack.KeyHash) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.accounts == nil {
		o.accounts = map[[2]ledger.Key]*outsideAccount{}
	}
	keys := [2]ledger.Key{c.caller.Key, c.sender.Key}
	a := o.accounts[keys]
	if a == nil {
		a = &outsideAccount{limiter: rate.NewLimiter(outsidePerSecond, outsideBurst)}
		o.accounts[keys] = a
	}
	if time.Since(a.since) > outsideFreeFor {
		a.paid, a.since = map[pack.KeyHash]bool{}, time.Now()
	}
	if !a.paid[patient] && a.limiter.Allow() {
		a.paid[patient] = true
	}
	return a.paid[patient]
}
