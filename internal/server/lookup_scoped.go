package server

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/index"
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
	errManyOutside = fmt.Errorf("%w: a key may look up %d patients outside its hospital's scope at once, and then %d a second, or patients_gained_per_hour if that is more",
		errBusy, outsideBurst, outsidePerSecond)
)

// Whatever tells a scoped key that a patient has an entry which its hospital is not owed is limited and recorded: an answer, a brief or a refusal.

// judgesOthers reports whether the answer to a lookup depends on entries that the caller's hospital may not be owed.
// A hospital is owed all its own entries, so a lookup of only those gives the same entries whatever others have written.
func judgesOthers(ctx context.Context, req *api.LookupRequest) bool {
	id := caller(ctx)
	return id.Scoped && req.Origin != id.Hospital
}

// admitLookup refuses a scoped key that has used up its allowance any patient who is not its hospital's.
// It runs before the index is asked. A key could otherwise tell who has entries by which lookups are busy.
func (s *lookupServer) admitLookup(ctx context.Context, req *api.LookupRequest) error {
	allowance := &s.outside
	if !judgesOthers(ctx, req) { // the answer tells of a stranger only by its chart
		allowance = &s.charted
	}
	if !caller(ctx).Scoped || allowance.hasRoom(callOf(ctx), pack.HashKey(req.Key)) || s.treats(ctx, req.Key) {
		return nil
	}
	return s.quotas.refuse(callOf(ctx), errManyOutside)
}

// treats reports whether a key is known to be a patient of the caller's hospital now.
func (s *lookupServer) treats(ctx context.Context, key string) bool {
	return s.treatsHash(ctx, pack.HashKey(key))
}

func (s *lookupServer) treatsHash(ctx context.Context, key pack.KeyHash) bool {
	if s.scopes == nil {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, lookupTime)
	defer cancel()
	treats, err := s.scopes.Treats(ctx, caller(ctx).Hospital, key)
	return treats && err == nil
}

// charge takes a patient from the caller's allowance, and reports whether the lookup may go on.
// A stranger's lookup has passed admitLookup, so it always may: if others have used up the allowance since, the key goes into debt.
func (s *lookupServer) charge(ctx context.Context, key string) bool {
	c, patient := callOf(ctx), pack.HashKey(key)
	if !s.outside.hasRoom(c, patient) && s.treats(ctx, key) {
		return false
	}
	s.outside.charge(c, patient)
	return true
}

// chargeStranger charges for an answer that tells where another hospital's patient has entries, and does not judge those entries.
func (s *lookupServer) chargeStranger(ctx context.Context, req *api.LookupRequest) {
	if judgesOthers(ctx, req) && !s.treats(ctx, req.Key) {
		s.outside.charge(callOf(ctx), pack.HashKey(req.Key))
	}
}

// chargeChart is chargeStranger for an answer that tells which keys are linked, even if it has only the hospital's own entries.
// It reports whether the patient is a stranger.
func (s *lookupServer) chargeChart(ctx context.Context, req *api.LookupRequest) bool {
	stranger := caller(ctx).Scoped && !s.treats(ctx, req.Key)
	if stranger {
		s.outside.charge(callOf(ctx), pack.HashKey(req.Key))
		s.charted.charge(callOf(ctx), pack.HashKey(req.Key))
	}
	return stranger
}

// namesAndLacks reports whether a scoped caller has named a user, and the visits alone show that its hospital is not owed an entry.
func (s *lookupServer) namesAndLacks(ctx context.Context, l *chartLookup, hit index.Hit) bool {
	return s.charts != nil && judgesOthers(ctx, l.LookupRequest) && l.User != "" && !l.OwedOnly && len(l.chart.Pairs) == 0 &&
		!s.charts.MayHaveMet(caller(ctx).Hospital, l.chart.Keys[0])(hit.Position)
}

// grantChart is grantLookup for each key of a chart by itself, so that each key's record says whether that key was out of scope.
func (s *lookupServer) grantChart(ctx context.Context, l *chartLookup, b *ledger.Block, positions []ledger.Position) error {
	for rest := slices.Clone(positions); len(rest) > 0; {
		key := l.keyAt[rest[0]]
		ofKey := slices.DeleteFunc(slices.Clone(rest), func(p ledger.Position) bool { return l.keyAt[p] != key })
		rest = slices.DeleteFunc(rest, func(p ledger.Position) bool { return l.keyAt[p] == key })
		if err := s.grantLookup(ctx, l.LookupRequest, key, b, ofKey); err != nil {
			return err
		}
	}
	return nil
}

// grantLookup requires that a lookup may cover some positions of a block, which one key has. At a scoped node, errNotHeld says to pass it on.
// Entries that are not owed take a user and a purpose, even if the key is now the hospital's patient.
func (s *lookupServer) grantLookup(ctx context.Context, req *api.LookupRequest, key pack.KeyHash, b *ledger.Block, positions []ledger.Position) error {
	waiting, cancel := context.WithTimeout(ctx, lookupTime)
	defer cancel()
	_, err := s.grant(waiting, b, positions)
	_, unowed := errors.AsType[outOfScopeError](err)
	named := req.User != "" && !req.OwedOnly
	switch {
	case err != nil && !named && !unowed && !errors.Is(err, patients.ErrTooFast) && s.outlinesOff() && !s.treats(ctx, req.Key):
		s.chargeStranger(ctx, req) // that the node cannot judge an entry shows that there is one
		factsOf(ctx).refused.Store(true)
		return err
	case err == nil || !named && !unowed:
		return err
	case named && s.held != nil:
		return errNotHeld
	case !s.charge(ctx, req.Key):
		factsOf(ctx).refused.Store(true)
		return s.quotas.refuse(callOf(ctx), errManyOutside)
	case !named:
		factsOf(ctx).refused.Store(true)
		return err
	case !errors.Is(err, patients.ErrTooFast): // which is said only of entries that are owed
		factsOf(ctx).unowed.Store(key, true)
	}
	return nil
}

// outsideLookups limits the lookups that go outside a scope. The zero value is ready.
type outsideLookups struct {
	// A stranger is looked up before the order that makes the patient the hospital's. So the rate is at least that of such gains.
	gainsPerHour func() int

	mu sync.Mutex
	// By the keys of the caller and the sender. Otherwise any node could use up a caller's share in its name.
	accounts map[[2]ledger.Key]*outsideAccount
}

type outsideAccount struct {
	limiter *rate.Limiter
	paid    map[pack.KeyHash]bool
	since   time.Time // when paid was last emptied
}

// hasRoom reports whether the caller has paid for a patient, or could now.
func (o *outsideLookups) hasRoom(c *call, patient pack.KeyHash) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	a := o.account(c)
	return a.paid[patient] || a.limiter.Tokens() >= 1
}

// charge has the caller pay for a patient, unless it has. The balance may fall below zero.
func (o *outsideLookups) charge(c *call, patient pack.KeyHash) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if a := o.account(c); !a.paid[patient] {
		a.limiter.Reserve()
		a.paid[patient] = true
	}
}

func (o *outsideLookups) account(c *call) *outsideAccount {
	if o.accounts == nil {
		o.accounts = map[[2]ledger.Key]*outsideAccount{}
	}
	keys := [2]ledger.Key{c.caller.Key, c.sender.Key}
	limit := rate.Limit(outsidePerSecond)
	if o.gainsPerHour != nil {
		limit = max(limit, rate.Limit(float64(o.gainsPerHour())/time.Hour.Seconds()))
	}
	a := o.accounts[keys]
	if a == nil {
		a = &outsideAccount{limiter: rate.NewLimiter(limit, outsideBurst)}
		o.accounts[keys] = a
	} else if a.limiter.Limit() != limit {
		a.limiter.SetLimit(limit)
	}
	if time.Since(a.since) > outsideFreeFor {
		a.paid, a.since = map[pack.KeyHash]bool{}, time.Now()
	}
	return a
}
