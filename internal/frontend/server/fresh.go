package server

import (
	"context"
	"crypto/rand"
	"errors"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/frontend/barrier"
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

// passNonce has a client's nonce committed.
func (s *server) passNonce(ctx context.Context, nonce ledger.Nonce) (*barrier.Proof, error) {
	ctx, cancel := context.WithTimeoutCause(ctx, quorumTimeout, errNoQuorum)
	defer cancel()
	proof, err := s.barriers.Pass(ctx, nonce)
	if err != nil {
		return nil, err
	}
	return proof, s.checkKey(ctx) // the node may only now have heard of a revocation
}

// freshHeight returns the height of a block made after a nonce of this node's. A node that is relayed to
// asks its upstream, which spares the leader thousands of connections, and checks the answer as a client would.
func (s *server) freshHeight(ctx context.Context) (ledger.Height, error) {
	var nonce ledger.Nonce
	rand.Read(nonce[:])
	if !s.relayed() {
		proof, err := s.barriers.Pass(ctx, nonce)
		if err != nil {
			return 0, err
		}
		return proof.Commit.Certificate.Tip.Height, nil
	}
	return forward(ctx, s.upstream, upstreamTimeout, func(ctx context.Context, a *acceptor) (ledger.Height, error) {
		res, err := a.Head(ctx, &api.HeadRequest{Nonce: nonce[:]})
		if err != nil {
			return 0, err
		}
		var p barrier.Proof
		if err := errors.Join(ledger.Unmarshal(res.GetCommit(), &p.Commit), ledger.Unmarshal(res.GetNoncePath(), &p.Path)); err != nil {
			return 0, err
		}
		if len(p.Commit.Proposals) == 0 || !p.Commit.Proposals[0].Follows(nonce, p.Path) {
			return 0, errors.New("its head is not proved fresh")
		}
		return p.Commit.Certificate.Tip.Height, s.checkCommit(ctx, &p.Commit)
	})
}

// checkCommit verifies a commit that may have outrun the relay, and so waits for its charter.
func (s *server) checkCommit(ctx context.Context, commit *ledger.Commit) error {
	for {
		head := s.gateway.Head()
		if err := s.lineage.CheckCommit(commit); !errors.Is(err, ledger.ErrUnknownCharter) || head.Height >= commit.Certificate.Tip.Height {
			return err
		}
		select {
		case <-head.Moved():
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}
