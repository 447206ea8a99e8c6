package server

import (
	"context"
	"errors"
	"slices"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/ledger"
)

// A headServer gives heads and charters, and takes reports of forks.
type headServer struct {
	*host
	activity  *activity
	quotas    *quotas
	commits   *commitKeeper
	freshness *freshness

	addAnchor func(*ledger.Charter) error
}

// Head answers from this node's log. A node that lacks old headers, as a spare or a newcomer may, asks an acceptor.
func (s *headServer) Head(ctx context.Context, req *api.HeadRequest) (*api.HeadResponse, error) {
	seen, err := decodeSeen(req.Seen)
	if err != nil {
		return nil, err
	} else if n := len(req.Nonce); n != 0 && n != len(ledger.Nonce{}) {
		return nil, wire(invalid("a nonce has %d bytes", len(ledger.Nonce{})))
	}
	res := &api.HeadResponse{Exhibit: s.compare(seen)}
	whole := true
	if res.Exhibit != nil {
		return res, nil
	}
	err = s.activity.useChain(ctx, func(ctx context.Context) error {
		commit, err := s.headCommit(ctx, req, res)
		if err != nil {
			return err
		}
		stops := s.addHeads(ctx, req, res, commit, seen)
		whole = s.addDescent(res, stops)
		if req.Confirm == api.Confirm_CONFIRM_ELSEWHERE { // a cover needs no old headers
			whole = true
		} else if s.anySealed(stops, seen) {
			exhibit, err := s.addSealedDescent(ctx, res, commit, stops, seen)
			whole = true
			if exhibit != nil || err != nil {
				res = &api.HeadResponse{Exhibit: exhibit}
				return err
			}
		}
		whole = whole || s.addOldDescent(ctx, res, commit, seen)
		if req.Confirm == api.Confirm_CONFIRM_UNSPECIFIED { // or else the descent is to every header seen already
			s.addGap(ctx, res, commit, seen)
		}
		if isFresh(req) || req.Confirm >= api.Confirm_CONFIRM_SOON { // it may only now have reached their heights
			if exhibit := s.compare(seen); exhibit != nil {
				res = &api.HeadResponse{Exhibit: exhibit}
				whole = true
			}
		}
		return nil
	})
	if err == nil && !whole && !callOf(ctx).passedOn() {
		return pass(ctx, s.commits, upstreamTimeout, provedHead, req)
	}
	return res, err
}

func isFresh(req *api.HeadRequest) bool { return req.Fresh || len(req.Nonce) > 0 }

// headCommit puts the commit in the response, with the path of the request's nonce if it has one.
func (s *headServer) headCommit(ctx context.Context, req *api.HeadRequest, res *api.HeadResponse) (*ledger.Commit, error) {
	var commit *ledger.Commit
	if len(req.Nonce) > 0 {
		proof, err := s.freshness.passNonce(ctx, ledger.Nonce(req.Nonce))
		if err != nil {
			return nil, err
		}
		commit = &proof.Commit
		res.NoncePath = ledger.Marshal(&proof.Path)
	} else {
		head, err := s.freshness.head(ctx, req.Fresh)
		if err != nil {
			return nil, err
		}
		commit = &head.Commit
	}
	if len(commit.Proposals) == 0 {
		return nil, errors.New("this node has no block yet")
	}
	res.Commit = ledger.Marshal(commit)
	res.NextPosition = uint64(commit.Proposals[len(commit.Proposals)-1].End())
	return commit, nil
}

// descentStops is the heights that the descent in one answer joins.
type descentStops struct {
	tops   []ledger.Height // of the commit, and then of any signed heads
	theirs []ledger.Height // that the caller has seen
}

func (d descentStops) all() []ledger.Height { return slices.Concat(d.tops, d.theirs) }

// addHeads adds the signed heads that the caller asks for, and returns what the descent must join.
func (s *headServer) addHeads(ctx context.Context, req *api.HeadRequest, res *api.HeadResponse, commit *ledger.Commit, seen []ledger.Header) descentStops {
	tops := []ledger.Height{commit.Certificate.Tip.Height}
	theirs := []ledger.Height{}
	for i := range seen {
		if seen[i].Height > 0 {
			theirs = append(theirs, seen[i].Height)
		}
	}
	if len(theirs) == 0 {
		return descentStops{}
	}
	highest := slices.Max(theirs)
	if req.Confirm == api.Confirm_CONFIRM_UNSPECIFIED {
		theirs = []ledger.Height{highest}
	} else {
		if req.Confirm == api.Confirm_CONFIRM_ELSEWHERE {
			s.awaitSyncedHead(ctx, highest)
		}
		if req.Confirm != api.Confirm_CONFIRM_SOON {
			highest = 0
		}
		for _, head := range s.forkDetector.Heads(ctx, highest) {
			res.Heads = append(res.Heads, ledger.Marshal(head))
			tops = append(tops, head.Tip.Height)
		}
	}
	top := slices.Max(tops)
	theirs = slices.DeleteFunc(theirs, func(h ledger.Height) bool { return h > top })
	return descentStops{tops, theirs}
}

// addDescent links the commit, and any signed heads, to what the caller has seen. It reports false if the node lacks a header.
func (s *headServer) addDescent(res *api.HeadResponse, stops descentStops) bool {
	if len(stops.tops) == 0 {
		return true
	}
	headers, whole := s.forkDetector.Descent(stops.all(), slices.Concat(stops.theirs, stops.tops[:1]))
	for _, h := range headers {
		res.Descent = append(res.Descent, ledger.Marshal(h))
	}
	return whole
}

// maxOldHeaders bounds the headers that one answer takes from other nodes or the archive. The caller asks again about the rest.
const maxOldHeaders = 256

// addOldDescent links the commit to blocks that are all of earlier eras, by headers that this disk lacks.
// After a restore, the archive alone may have them. It reports whether it has reached any of the blocks.
func (s *headServer) addOldDescent(ctx context.Context, res *api.HeadResponse, commit *ledger.Commit, seen []ledger.Header) (reached bool) {
	from := commit.Certificate.Tip.Height
	var heights []ledger.Height
	for i := range seen {
		if seen[i].Height == 0 { // the base of the first round, which needs no descent
			continue
		} else if seen[i].Height > from || seen[i].Round.Generation.Era() >= s.lineage.Latest() {
			return false
		}
		heights = append(heights, seen[i].Height)
	}
	slices.Sort(heights)
	added := 0
	for i := len(heights) - 1; i >= 0 && added < maxOldHeaders; i-- {
		for _, height := range ledger.Descent(from, heights[i]) {
			h, err := s.blocks.Header(ctx, height)
			if err != nil {
				return reached
			}
			res.Descent = append(res.Descent, ledger.Marshal(h))
			added++
		}
		from = heights[i]
		reached = true
	}
	return reached
}

// addGap links two blocks of the latest era that have only empty ones between them, if the caller has seen just those.
// A page begins with the block of its first entry, so a reader of pages needs this to link one to the last, even if the archive alone has them.
func (s *headServer) addGap(ctx context.Context, res *api.HeadResponse, commit *ledger.Commit, seen []ledger.Header) {
	if len(seen) != 2 {
		return
	}
	low, high := &seen[0], &seen[1]
	if low.Count == 0 || low.End() != high.First || low.Round.Generation.Era() < s.lineage.Latest() {
		return
	}
	if low.Height == 0 || low.Height >= high.Height || high.Height > commit.Certificate.Tip.Height {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, logTimeout)
	defer cancel()
	way := ledger.Descent(high.Height, low.Height)
	for _, height := range way[:len(way)-1] {
		h, err := s.blocks.Header(ctx, height)
		if err != nil {
			return // the caller asks another node
		}
		res.Descent = append(res.Descent, ledger.Marshal(h))
	}
}

func decodeSeen(seen [][]byte) ([]ledger.Header, error) {
	if len(seen) > api.MaxSeenHeaders {
		return nil, wire(invalid("give at most %d headers", api.MaxSeenHeaders))
	}
	headers := make([]ledger.Header, len(seen))
	for i := range seen {
		if err := ledger.Unmarshal(seen[i], &headers[i]); err != nil {
			return nil, wire(invalid("seen: %w", err))
		}
	}
	return headers, nil
}

// compare returns an exhibit if a client's blocks are not this node's, or the log is known to have forked.
func (s *headServer) compare(seen []ledger.Header) []byte {
	if len(seen) == 0 {
		return nil
	}
	return s.forkDetector.Compare(seen)
}
