package server

import (
	"context"
	"errors"
	"slices"
	"time"

	"connectrpc.com/connect"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/follow"
	"example.com/kestrel/ledger"
)

// A replica is always a moment behind a fresh head, so a fresh read does not wait for the relay. A read of a few entries
// is passed to the acceptor that proved the head. For any other, and for a lookup, the replica fetches what it lacks at once.

const (
	// maxPassedEntries bounds a read that a replica passes on. Their proofs cost an acceptor far less than the outlines would.
	maxPassedEntries = 128
	// After passFor the replica answers for itself. It is under the silence for which a client leaves a node.
	passFor = 250 * time.Millisecond
)

// A Hurrier is a replica's way past the relay. No method blocks.
type Hurrier interface {
	Hurry(ledger.Height, ledger.Position) // fetches the outlines up to both
	Nearest() []ledger.Key                // the acceptors that have answered, the quickest first
}

func (s *freshness) hurries() bool { return s.hurrier != nil && !s.gatewayOnly && s.relayed() }

// hurryTo has a replica fetch the outlines up to a height and a position now. It does not wait for them.
func (s *freshness) hurryTo(height ledger.Height, end ledger.Position) {
	if head := s.holder.Head(); s.hurries() && (head.Height < height || head.End() < end) {
		s.hurrier.Hurry(height, end)
	}
}

// hurried returns the context for a read that ends at a position, and hurries the outlines up to there.
func (s *freshness) hurried(ctx context.Context, end ledger.Position) context.Context {
	s.hurryTo(0, end)
	return follow.Hurried(ctx)
}

// turnToNearest makes a replica's nearest acceptor its upstream, unless it has had to leave one.
// An acceptor that fails calls may still answer pings.
func (s *freshness) turnToNearest() {
	if !s.hurries() {
		return
	}
	nearest, u := s.hurrier.Nearest(), s.upstream
	u.mu.Lock()
	defer u.mu.Unlock()
	all := u.acceptors()
	i := slices.IndexFunc(all, func(c follow.Contact) bool { return len(nearest) > 0 && c.Key == nearest[0] })
	if i >= 0 && u.left == 0 && (u.current == nil || u.current.Contact != all[i]) {
		u.current = u.reach(all[i])
	}
}

// distances returns the place of each acceptor among the nearest. One that has not answered comes after all that have.
func (s *freshness) distances() func(ledger.Key) int {
	var nearest []ledger.Key
	if s.hurries() {
		nearest = s.hurrier.Nearest()
	}
	return func(key ledger.Key) int { return slices.Index(append(slices.Clip(nearest), key), key) }
}

// passHead passes on a call for the head, and notes how far the client may now read.
func (s *freshness) passHead(ctx context.Context, req *api.HeadRequest) (*api.HeadResponse, error) {
	if req.Confirm == api.Confirm_CONFIRM_UNSPECIFIED { // no one waits for a confirmation
		s.turnToNearest()
	}
	res, err := pass(ctx, s.commits, upstreamTimeout, provedHead, req)
	if err == nil {
		s.freshEnd.Store(res.GetNextPosition())
	}
	return res, err
}

// outrunsRelay reports whether a replica lacks entries that a client wants, and knows of from a fresh head.
func (s *freshness) outrunsRelay(req *api.ReadRequest) bool {
	end := req.From + req.Limit
	return s.hurries() && req.Limit > 0 && uint64(s.holder.Head().End()) < end && end <= s.freshEnd.Load()
}

// betterPassed reports whether such a read is small, and one of which the client checks everything.
func (s *freshness) betterPassed(ctx context.Context, req *api.ReadRequest) bool {
	plain := req.Spans && req.Selections && !req.Fresh && len(req.Nonce) == 0 &&
		req.Last == 0 && req.SinceUnixMs == 0 && req.AfterBlock == "" && req.Origin == "" && req.Key == ""
	return plain && req.Limit <= maxPassedEntries && s.outrunsRelay(req) && !s.credentials.Scoped && !caller(ctx).Scoped
}

// readSoonest is Read at a node that holds the log. It answers for itself whenever the upstream does not.
func (s *readServer) readSoonest(ctx context.Context, req *api.ReadRequest, client *connect.ServerStream[api.ReadResponse]) error {
	if s.freshness.betterPassed(ctx, req) {
		passing, cancel := context.WithTimeout(ctx, passFor)
		page, err := forwardCall(passing, s.activity, upstreamTimeout, s.commits.checkedPage, req)
		cancel()
		if err == nil && page.Next == req.From+req.Limit {
			return client.Send(s.asOwnPage(ctx, page))
		}
	}
	return s.Read(ctx, req, client)
}

// asOwnPage returns an acceptor's proved entries in a page of this node's. The client would take
// anything else that the acceptor says, such as that it is leaving, for the word of its own node.
func (s *readServer) asOwnPage(ctx context.Context, passed *api.ReadResponse) *api.ReadResponse {
	page := s.emptyPage(ctx, ledger.Position(passed.From), passed.LastBlock)
	page.Next = passed.Next
	page.End = max(page.End, passed.Next)
	page.Era = max(page.Era, s.commits.keptEra())
	page.Selection = passed.Selection
	return page
}

// checkedPage is provedPage, and checks the entries too, so that no acceptor can make a client blame its own node.
func (s *commitKeeper) checkedPage(from api.LogClient, ctx context.Context, req *api.ReadRequest) (*api.ReadResponse, error) { //nolint:revive // as in a method expression
	page, err := s.provedPage(from, ctx, req)
	if err != nil {
		return nil, err
	}
	entries, err := choice{from: ledger.Position(page.From), stop: ledger.Position(page.Next)}.proved(nil, page.Selection)
	if err == nil && (uint64(len(entries)) != page.Next-page.From || len(page.Span) > 0) {
		err = errors.New("it sent other entries than were asked for")
	}
	return page, err
}
