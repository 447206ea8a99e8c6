package server

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/follow"
	"example.com/kestrel/ledger"
)

// A client believes that no entry is left out only on two hospitals' word. Its own node fetches the second hospital's signed positions
// while it reads the entries, so the client needs no other node. The node checks nothing here: the client does.

// witnessTimeout is under the silence for which a client asks another node. An answer goes without its witness after that.
const witnessTimeout = 700 * time.Millisecond

// An acceptor that has had its seat for less than newcomerFor may have yet to build its index.
const newcomerFor = time.Hour

// witnesses keeps to one acceptor of another hospital, until that fails or is late. The zero value is ready.
type witnesses struct {
	mu      sync.Mutex
	current *acceptor
	beside  follow.Contact // the upstream when that was picked
	left    int
	seenAt  map[ledger.Key]time.Time // when each of the acceptors was first seen to be one
}

// A witness is one request for positions.
type witness struct {
	from *acceptor
	asOf string
	done chan struct{}
	page *api.LookupResponse // once done; nil if the acceptor gave none
}

type witnessKey struct{}

// witnessOf returns the witness of the lookup that ctx belongs to, or nil.
func witnessOf(ctx context.Context) *witness {
	w, _ := ctx.Value(witnessKey{}).(*witness)
	return w
}

// await returns the signed page, or nil. The witness may be nil.
func (w *witness) await() *api.LookupResponse {
	if w == nil {
		return nil
	}
	<-w.done
	return w.page
}

// askWitness begins to ask for a lookup's positions, if the caller is of this hospital and wants them. The request ends with ctx.
func (s *lookupServer) askWitness(ctx context.Context, req *api.LookupRequest) context.Context {
	if c := callOf(ctx); !req.Witness || !maySign(req) || req.AsOf == "" || req.Origin != "" || c.passedOn() || c.caller.Hospital != s.credentials.Hospital {
		return ctx
	}
	w := &witness{from: s.pickWitness(), asOf: req.AsOf, done: make(chan struct{})}
	if w.from == nil {
		return ctx
	}
	go func() {
		defer close(w.done)
		asking, cancel := context.WithTimeout(ctx, witnessTimeout)
		defer cancel()
		if page, err := w.from.Lookup(asking, forPositions(req)); err == nil && len(page.Signature) > 0 {
			w.page = page
		} else if ctx.Err() == nil {
			s.witnesses.leave(w.from)
		}
	}()
	return context.WithValue(ctx, witnessKey{}, w)
}

// forPositions returns the request for a second opinion on a lookup.
func forPositions(req *api.LookupRequest) *api.LookupRequest {
	return &api.LookupRequest{
		Key: req.Key, Fresh: req.Fresh, From: req.From, AsOf: req.AsOf, AfterBlock: req.AfterBlock, Links: req.Links, ChartAt: req.ChartAt,
		Partial: req.Partial, User: req.User, Purpose: req.Purpose, OwedOnly: req.OwedOnly, Selections: true, SignedPositions: true,
	}
}

// pickWitness returns nil if no other hospital has a seat. The nearest comes first, but the upstream's hospital comes later,
// so that the witness can also bear out a lookup that is passed on. Newcomers come last.
func (s *lookupServer) pickWitness() *acceptor {
	w, u := &s.witnesses, s.upstream
	all, first := u.acceptors(), u.pick().Contact
	w.mu.Lock()
	defer w.mu.Unlock()
	w.noteSeats(all)
	if w.current != nil && w.beside == first && slices.Contains(all, w.current.Contact) && !u.barred(w.current.Key) {
		return w.current
	}
	hospitals := map[follow.Contact]string{}
	for _, e := range s.seatedEnrolments() {
		if i := slices.IndexFunc(all, func(c follow.Contact) bool { return c.Key == e.Key }); i >= 0 {
			hospitals[all[i]] = e.Hospital
		}
	}
	others := slices.DeleteFunc(slices.Clone(all), func(c follow.Contact) bool {
		return hospitals[c] == "" || hospitals[c] == s.credentials.Hospital || c.ClientAddress == "" || u.barred(c.Key)
	})
	if len(others) == 0 {
		return nil
	}
	turn := max(u.rank(), 0) % len(others) // spreads the nodes that know of no nearest
	others = slices.Concat(others[turn:], others[:turn])
	upstream, distance := hospitals[first], s.freshness.distances()
	rank := func(c follow.Contact) int {
		if age := time.Since(w.seenAt[c.Key]); age < newcomerFor {
			return len(all) + 2 + int((newcomerFor-age)/time.Second)
		} else if hospitals[c] == upstream {
			return len(all) + 1
		}
		return min(distance(c.Key), len(all))
	}
	slices.SortStableFunc(others, func(a, b follow.Contact) int { return rank(a) - rank(b) })
	w.current, w.beside = u.reach(others[w.left%len(others)]), first
	return w.current
}

// noteSeats takes the acceptors that it first sees to be old ones.
func (w *witnesses) noteSeats(all []follow.Contact) {
	if len(all) == len(w.seenAt) && !slices.ContainsFunc(all, func(c follow.Contact) bool { return w.seenAt[c.Key].IsZero() }) {
		return
	}
	now, seenAt := time.Now(), map[ledger.Key]time.Time{}
	if len(w.seenAt) == 0 {
		now = now.Add(-newcomerFor)
	}
	for _, c := range all {
		seenAt[c.Key] = cmp.Or(w.seenAt[c.Key], now)
	}
	w.seenAt = seenAt
}

func (w *witnesses) leave(a *acceptor) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.current == a {
		w.current = nil
		w.left++
	}
}

// maySign requires the one value of each field that changes an answer and that the signature does not cover.
// The node that carries the positions words the request, and could otherwise have a link or an old entry left out.
func maySign(req *api.LookupRequest) bool { return req.Links && !req.Partial }

// signPositions leaves a page with only the positions of some hits, which it signs if it may.
func (s *lookupServer) signPositions(req *api.LookupRequest, res *api.LookupResponse) {
	if len(res.Positions) == 0 { // the blocks had to be read, to tell whether the lookup was out of scope
		res.Positions, _ = positionsOf(res) // this node made the selections
		res.Selections = nil
	}
	if maySign(req) {
		api.SignPositions(s.lineage.ID(), s.credentials.PrivateKey, req, res)
	}
}
