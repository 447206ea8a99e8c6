package server

import (
	"context"

	"google.golang.org/protobuf/proto"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/server/barrier"
	"example.com/kestrel/ledger"
)

// A read with a nonce is fresh with proof: its first response has a commit that follows the nonce, and the read goes at least as far.
// A node that has the commit from another checks it first. So a caller that checks nothing still has its own node's check.

// nonceOf returns a read's nonce, or nil.
func nonceOf(req *api.ReadRequest) (*ledger.Nonce, error) {
	switch len(req.Nonce) {
	case 0:
		return nil, nil
	case len(ledger.Nonce{}):
		return new(ledger.Nonce(req.Nonce)), nil
	}
	return nil, invalid("a nonce has %d bytes", len(ledger.Nonce{}))
}

// proveRead has a read's nonce committed, and waits until the node's own chain has that block. It returns nil if there is no nonce.
func (s *freshness) proveRead(ctx context.Context, req *api.ReadRequest) (*api.NonceProof, error) {
	nonce, err := nonceOf(req)
	if nonce == nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeoutCause(ctx, quorumTimeout, errNoQuorum)
	defer cancel()
	prove := s.passNonce
	if s.relayed() || s.unheard(s.node.Status()) && s.staysCutOff(ctx) {
		prove = s.askProof
	}
	proof, err := prove(ctx, *nonce)
	if err != nil {
		return nil, err
	}
	block := lastOf(&proof.Commit)
	s.hurryTo(block.Height, 0)
	if _, err := s.reach(ctx, block); err != nil {
		return nil, err
	}
	s.activity.caughtUp.Store(true)
	return nonceProof(proof), nil
}

func nonceProof(p *barrier.Proof) *api.NonceProof {
	return &api.NonceProof{Commit: ledger.Marshal(&p.Commit), NoncePath: ledger.Marshal(&p.Path)}
}

// withoutNonce returns a fresh read to pass on. The node has the proof already, and an acceptor of an earlier release would give none.
func withoutNonce(req *api.ReadRequest) *api.ReadRequest {
	passed := proto.CloneOf(req)
	passed.Fresh, passed.Nonce = true, nil
	return passed
}
