package server

import (
	"context"
	"crypto/rand"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/frontend/gateway"
	"example.com/kestrel/ledger"
)

// barrier returns a head that is at or above every append that was acknowledged, by any
// node, before the call began. It needs a live quorum.
func (s *server) barrier(ctx context.Context) (*gateway.Head, error) {
	if s.gatewayOnly {
		return nil, errNoLog
	}
	height, err := s.freshHeight(ctx)
	for err == nil {
		head := s.gateway.Head()
		if head.Height >= height {
			return head, nil
		}
		select {
		case <-head.Moved():
		case <-ctx.Done():
			err = context.Cause(ctx)
		}
	}
	return nil, err
}

func (s *server) freshHeight(ctx context.Context) (ledger.Height, error) {
	if !s.relayed() {
		var nonce ledger.Nonce
		rand.Read(nonce[:])
		proof, err := s.barriers.Pass(ctx, nonce)
		if err != nil {
			return 0, err
		}
		return proof.Commit.Certificate.Tip.Height, nil
	}
	return forward(ctx, s.upstream, upstreamTimeout, func(ctx context.Context, a *acceptor) (ledger.Height, error) {
		var commit ledger.Commit
		res, err := a.Head(ctx, &api.HeadRequest{Fresh: true})
		if err == nil {
			err = ledger.Unmarshal(res.GetCommit(), &commit)
		}
		return commit.Certificate.Tip.Height, err
	})
}
