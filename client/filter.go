package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/ledger"
)

func (q Query) filtered() bool { return q.Origin != "" || q.Key != "" }

// selectFrom is readFrom for a filtered read.
func (r *reader) selectFrom(ctx context.Context, from link) error {
	ctx, silence, cancel := r.client.watch(ctx, r.silence)
	defer cancel()
	request := &api.ReadRequest{From: uint64(r.next), Follow: true, Spans: true, Origin: r.query.Origin, Key: r.query.Key}
	if r.stop != noStop {
		request.Limit = uint64(r.stop - r.next)
	}
	call, err := from.Read(ctx, request)
	if err != nil {
		return cmp.Or(context.Cause(ctx), callError(err))
	}
	defer call.Close() //nolint:errcheck // the stream is over
	for call.Receive() {
		receipts, next, err := r.checkSelection(ctx, from, call.Msg().GetSelection())
		if err != nil {
			return cmp.Or(context.Cause(ctx), err)
		}
		if head := r.client.verifier.latest(); next == r.next && head.End() > r.next {
			continue // a sign of life is no progress while the node holds entries back
		}
		r.dog.rest()
		silence.rest()
		for _, receipt := range receipts {
			r.yielded++
			if !r.yield(Entry{receipt.Position, receipt.Entry, receipt}, nil) || r.yielded == r.query.Limit {
				r.stop = r.next
				return nil
			}
		}
		r.next = next
		if r.next >= r.stop {
			return nil
		}
		r.dog.feed()
		silence.feed()
	}
	return cmp.Or(context.Cause(ctx), callError(cmp.Or(call.Err(), errors.New("it ended the read early"))))
}

// checkSelection returns the receipts of the entries selected, and the position that the read has then reached.
func (r *reader) checkSelection(ctx context.Context, from link, s *api.Selection) ([]*ledger.Receipt, ledger.Position, error) {
	if s == nil {
		return nil, r.next, nil
	}
	commit, err := r.client.verifier.decode(ctx, from, s.GetCommit())
	if err != nil {
		return nil, 0, err
	}
	paths, err := decodePaths(s.GetPaths(), nil)
	if n := len(s.GetPositions()); err != nil || len(s.GetEntries()) != n || len(paths) != n {
		return nil, 0, errors.New("it sent a selection whose lists do not go together")
	}
	proposals := commit.Proposals
	if proposals[0].First > r.next {
		return nil, 0, fmt.Errorf("it skipped position %d", r.next)
	}
	receipts, least := make([]*ledger.Receipt, len(paths)), r.next
	for i, encoded := range s.GetEntries() {
		position := ledger.Position(s.GetPositions()[i])
		block := slices.IndexFunc(proposals, func(p ledger.Proposal) bool { return position < p.End() })
		if position < least || position >= r.stop || block < 0 || !proposals[block].Holds(position, ledger.LeafHash(encoded), paths[i]) {
			return nil, 0, fmt.Errorf("it sent a bad proof for position %d", position)
		}
		receipt := &ledger.Receipt{Position: position, Path: paths[i], Commit: ledger.Commit{Proposals: proposals[block:], Certificate: commit.Certificate}}
		err := ledger.Unmarshal(encoded, &receipt.Entry)
		if e, q := &receipt.Entry, r.query; err != nil || cmp.Or(q.Origin, e.Origin) != e.Origin || cmp.Or(q.Key, e.Key) != e.Key {
			return nil, 0, fmt.Errorf("it sent position %d, which was not asked for", position)
		}
		receipts[i], least = receipt, position+1
	}
	return receipts, min(max(r.next, proposals[len(proposals)-1].End()), r.stop), r.client.verifier.saved.failure()
}
