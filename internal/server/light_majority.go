package server

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/ask"
	"example.com/kestrel/ledger"
)

var errNoMajority = errors.New("no majority of the acceptors has given one answer")

// mostAgree returns an answer that a majority of the seated acceptors have given. It asks just so many, and one more after each failure,
// difference or silence. Each connection is pinned to its acceptor's key, so no signature is checked.
func mostAgree[T any](ctx context.Context, s *host, same func(a, b T) bool, call func(context.Context, *acceptor) (T, error)) (none T, _ error) {
	ctx, cancel := context.WithTimeout(ctx, indexTimeout)
	defer cancel()
	seats, first := s.latestCharter().Acceptors.Nodes(), s.upstream.pick()
	unasked := slices.DeleteFunc(append([]*acceptor{first}, s.upstream.besides(first)...), func(a *acceptor) bool {
		return a.ClientAddress == "" || s.upstream.barred(a.Key) || !slices.Contains(seats, a.Key)
	})
	tries := ask.NewHedged[ledger.Key, T]()
	defer tries.End()
	var answers []T
	var failure error
	heard := map[ledger.Key]bool{}
	for needed, spare := len(seats)/2+1, 0; ; {
		for ; len(unasked) > 0 && tries.Open() < needed+spare; unasked = unasked[1:] {
			if a := unasked[0]; !heard[a.Key] {
				tries.Try(ctx, a.Key, func(ctx context.Context) (T, error) { return call(ctx, a) })
			}
		}
		if tries.Open() < needed {
			return none, cmp.Or(failure, errNoMajority)
		}
		select {
		case <-ctx.Done():
			return none, errNoMajority
		case <-time.After(passedLookupHedge):
			spare = len(seats)
		case reply := <-tries.Replies():
			tries.Settle(reply)
			heard[reply.From] = true
			if reply.Err != nil {
				failure = reply.Err
				continue
			}
			answers = append(answers, reply.Value)
			agreeing := slices.DeleteFunc(slices.Clone(answers), func(other T) bool { return !same(other, reply.Value) })
			needed = min(needed, len(seats)/2+1-len(agreeing))
			if needed == 0 {
				return reply.Value, nil
			}
		}
	}
}

// positionsAt returns one acceptor's page of a chart's positions, from the request's start up to a mark.
func positionsAt(ctx context.Context, a *acceptor, req *api.LookupRequest, asOf ledger.Mark) (*api.LookupResponse, error) {
	req = forPositions(req)
	req.AsOf = asOf.String()
	page, err := a.Lookup(ctx, req)
	if err != nil {
		return nil, err
	}
	end, listed := uint64(asOf.Position), page.Positions
	inside := len(listed) == 0 || listed[0] >= req.From && listed[len(listed)-1] < page.Next
	if len(page.Signature) == 0 || page.Next > end || page.Next < end && len(listed) == 0 || !inside || !slices.IsSorted(listed) {
		return nil, errors.New("it answered for other positions than were asked for") // an acceptor that does not sign may have sent entries
	}
	return page, nil
}
