package server

import (
	"context"
	"fmt"
	"slices"

	"example.com/kestrel/audit"
	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/forkdetector"
	"example.com/kestrel/ledger"
)

// No node need have a header below EvidenceFrom. So when a caller has seen such a block, this node gets
// the headers from a peer or the archive, both to link the block and to compare it with the log's.

// sealedDescentTimeout bounds the wait for blocks other than the caller's highest. The caller keeps those, and asks again.
// So an archive that hangs does not hold up the confirmation of new commits, even by way of a node that passes the call on.
const sealedDescentTimeout = upstreamTimeout * 3 / 4

// anySealed reports whether the descent must reach a block whose header no member owes, and that this node's disk does not have.
func (s *headServer) anySealed(stops descentStops, seen []ledger.Header) bool {
	evidenceFrom := s.node.Status().Membership.Custody.EvidenceFrom
	return slices.ContainsFunc(seen, func(h ledger.Header) bool {
		return h.Height < evidenceFrom && slices.Contains(stops.theirs, h.Height) && !s.forkDetector.Holds(&h)
	})
}

// addSealedDescent is addDescent by headers from anywhere. If the log has another block in the place of one that the caller has seen,
// it returns an exhibit. It fails if it cannot reach the caller's highest block, since the caller would refuse the head.
func (s *headServer) addSealedDescent(ctx context.Context, res *api.HeadResponse, head *ledger.Commit, stops descentStops, seen []ledger.Header) (exhibit []byte, _ error) {
	ctx, cancel := context.WithTimeout(ctx, logTimeout)
	defer cancel()
	highest := slices.Max(stops.theirs)
	if _, err := s.blocks.Header(ctx, highest); err != nil {
		return nil, fmt.Errorf("block %d, which the caller has seen, cannot be compared with the log now: %v", highest, err) //nolint:errorlint // no entry was asked for, so none is gone
	}
	brief, cancel := context.WithTimeout(ctx, sealedDescentTimeout)
	defer cancel()
	res.Descent = nil
	for _, height := range forkdetector.Way(stops.all()) {
		waiting := ctx
		if height < highest {
			waiting = brief
		}
		own, err := s.blocks.Header(waiting, height)
		if err != nil {
			break
		}
		if slices.ContainsFunc(seen, func(h ledger.Header) bool { return h.Height == height && h != *own }) {
			rival, err := s.blocks.CommitFrom(ctx, height)
			if err != nil {
				return nil, fmt.Errorf("the log has another block %d than the caller has seen, and its certificate cannot be had now: %v", height, err) //nolint:errorlint // as above
			}
			return audit.Exhibit(s.lineage, rival, head), nil
		}
		if !slices.Contains(stops.theirs, height) {
			res.Descent = append(res.Descent, ledger.Marshal(own))
		}
	}
	return nil, nil
}
