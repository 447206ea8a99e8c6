package server

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"sync/atomic"

	"google.golang.org/protobuf/proto"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/holder"
	"example.com/kestrel/internal/server/barrier"
	"example.com/kestrel/ledger"
)

// No node takes another's word that an answer is fresh. It draws a nonce, and requires a block that was made after that.

// A freshness finds heads that hold every append which was acknowledged before the call began.
type freshness struct {
	*host
	activity *activity
	commits  *commitKeeper
	rights   *rights

	hurrier  Hurrier
	barriers *barrier.Queue
	freshEnd atomic.Uint64 // of the last head that it passed on: only a hint
}

// barrier returns a head that is at or above every append that was acknowledged, by any
// node, before the call began. It needs a live quorum.
func (s *freshness) barrier(ctx context.Context) (*holder.Head, error) {
	if s.gatewayOnly {
		return nil, errNoLog
	}
	if s.relayed() {
		return s.barrierUpstream(ctx)
	}
	var nonce ledger.Nonce
	rand.Read(nonce[:])
	proof, err := s.barriers.Pass(ctx, nonce)
	if err != nil {
		return nil, err
	}
	return s.awaitHeight(ctx, proof.Commit.Certificate.Tip.Height) // the proof is from the node's own chain
}

// barrierUpstream is barrier by way of another acceptor.
func (s *freshness) barrierUpstream(ctx context.Context) (*holder.Head, error) {
	s.turnToNearest()
	fresh, err := s.askFresh(ctx)
	if err != nil {
		return nil, err
	}
	s.hurryTo(fresh.Height, 0)
	return s.reach(ctx, fresh)
}

func (s *host) awaitHeight(ctx context.Context, height ledger.Height) (*holder.Head, error) {
	for {
		head := s.holder.Head()
		if head.Height >= height {
			return head, nil
		}
		select {
		case <-head.Moved():
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		}
	}
}

// reach returns a head that is the given block or a descendant. A head of another branch may be as high, and is not fresh.
func (s *freshness) reach(ctx context.Context, block *ledger.Header) (*holder.Head, error) {
	head, err := s.awaitHeight(ctx, block.Height)
	if err != nil {
		return nil, err
	}
	own := &head.Header
	if head.Height > block.Height {
		own, err = s.blocks.Header(ctx, block.Height)
	}
	if err != nil {
		return nil, err
	} else if *own != *block {
		return nil, errNotInLog // the block is kept, so the next settling raises the alarm
	}
	return head, nil
}

// passNonce has a client's nonce committed.
func (s *freshness) passNonce(ctx context.Context, nonce ledger.Nonce) (*barrier.Proof, error) {
	ctx, cancel := context.WithTimeoutCause(ctx, quorumTimeout, errNoQuorum)
	defer cancel()
	proof, err := s.barriers.Pass(ctx, nonce)
	if err != nil {
		return nil, err
	}
	return proof, s.rights.checkKey(ctx) // the node may only now have heard of a revocation
}

// askFresh returns a certified block that was made after the call began, and keeps its commit.
// It asks the upstream, which spares the leader thousands of connections, and checks the answer as a client would.
func (s *freshness) askFresh(ctx context.Context) (*ledger.Header, error) {
	var nonce ledger.Nonce
	rand.Read(nonce[:])
	proof, err := s.askProof(ctx, nonce)
	if err != nil {
		return nil, err
	}
	return lastOf(&proof.Commit), nil
}

// askProof is askFresh for a given nonce.
func (s *freshness) askProof(ctx context.Context, nonce ledger.Nonce) (*barrier.Proof, error) {
	if s.light != nil {
		s.light.Hurry()
	}
	return forward(ctx, s.upstream, upstreamTimeout, func(ctx context.Context, a *acceptor) (*barrier.Proof, error) {
		res, err := a.Head(ctx, &api.HeadRequest{Nonce: nonce[:]})
		if err != nil {
			return nil, err
		}
		proof, err := freshProof(res, nonce)
		if err != nil {
			return nil, err
		}
		if s.gatewayOnly {
			return proof, s.commits.keepFrom(ctx, a, &proof.Commit)
		}
		return proof, s.commits.keepInTime(ctx, &proof.Commit)
	})
}

// freshProof returns a response's commit and path, if those follow the nonce. It checks no signature.
func freshProof(res *api.HeadResponse, nonce ledger.Nonce) (*barrier.Proof, error) {
	var p barrier.Proof
	if err := errors.Join(ledger.Unmarshal(res.GetCommit(), &p.Commit), ledger.Unmarshal(res.GetNoncePath(), &p.Path)); err != nil {
		return nil, err
	}
	if len(p.Commit.Proposals) == 0 || !p.Commit.Proposals[0].Follows(nonce, p.Path) {
		return nil, errors.New("its head is not proved fresh")
	}
	return &p, nil
}

func lastOf(commit *ledger.Commit) *ledger.Header {
	return &commit.Proposals[len(commit.Proposals)-1].Header
}

// keepInTime is keep for a commit that may have outrun the relay, and so waits for its charter.
func (s *commitKeeper) keepInTime(ctx context.Context, commit *ledger.Commit) error {
	for {
		head := s.holder.Head()
		if err := s.keep(ctx, commit); !errors.Is(err, ledger.ErrUnknownCharter) || head.Height >= commit.Certificate.Tip.Height {
			return err
		}
		select {
		case <-head.Moved():
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

// provedHead is [api.LogClient.Head] for a call that is passed on. The caller may take this node's word that the head is fresh.
// So the node checks the caller's nonce, or adds one of its own.
func provedHead(from api.LogClient, ctx context.Context, req *api.HeadRequest) (*api.HeadResponse, error) { //nolint:revive // as in a method expression
	if !isFresh(req) || len(req.Nonce) != 0 && len(req.Nonce) != len(ledger.Nonce{}) { // the acceptor refuses a bad nonce
		return from.Head(ctx, req)
	}
	var nonce ledger.Nonce
	rand.Read(nonce[:])
	copy(nonce[:], req.Nonce)
	proved := proto.CloneOf(req)
	proved.Nonce = nonce[:]
	res, err := from.Head(ctx, proved)
	if err != nil {
		return nil, err
	} else if len(req.Seen) > 0 && len(res.Exhibit) > 0 {
		return &api.HeadResponse{Exhibit: res.Exhibit}, nil
	}
	proof, err := freshProof(res, nonce)
	if err != nil {
		return nil, err
	}
	if len(req.Nonce) == 0 {
		res.NoncePath = nil
	}
	res.NextPosition = uint64(lastOf(&proof.Commit).End())
	return res, nil
}

// A passedRead is a read that a node with no log passes on.
type passedRead struct {
	*api.ReadRequest
	end   uint64          // the log is proved to be at least this long; 0 unless the read is fresh
	block *ledger.Header  // that ends there; likewise nil
	proof *api.NonceProof // of that, if the caller gave a nonce
}

// pinRead proves how long the log is, if the read is to be fresh. That leaves the upstream no say in where the read begins or ends.
func (s *freshness) pinRead(ctx context.Context, req *api.ReadRequest) (passedRead, error) {
	if !req.Fresh && len(req.Nonce) == 0 {
		return passedRead{ReadRequest: req}, nil
	}
	given, err := nonceOf(req)
	if err != nil {
		return passedRead{}, err
	}
	var own ledger.Nonce
	rand.Read(own[:])
	proof, err := s.askProof(ctx, *cmp.Or(given, &own))
	if err != nil {
		return passedRead{}, err
	}
	r := passedRead{ReadRequest: withoutNonce(req), end: uint64(lastOf(&proof.Commit).End()), block: lastOf(&proof.Commit)}
	if given != nil {
		r.proof = nonceProof(proof)
	}
	if r.Last > 0 && r.From == 0 && r.SinceUnixMs == 0 { // any other mixture is for the upstream to refuse
		r.From = r.end - min(r.end, r.Last)
		if !r.Follow && (r.Limit == 0 || r.Limit > r.Last) {
			r.Limit = r.Last
		}
		r.Last = 0
	}
	return r, nil
}

// checkEnd requires that a read which began at from, and has ended at next, has left out nothing that the log is proved to hold.
func (r passedRead) checkEnd(from, next uint64) error {
	if next < r.end && (r.Limit == 0 || next-from < r.Limit) {
		return fmt.Errorf("it ended a fresh read at position %d, and the log has %d entries", next, r.end)
	}
	return nil
}

// checkPage requires that a page does not pass for the last, if it is not.
func (r passedRead) checkPage(res *api.ReadResponse) error {
	if res.End < r.end {
		return fmt.Errorf("it says that the log has %d entries, and the log has %d", res.End, r.end)
	} else if res.Next == res.From {
		return r.checkEnd(res.From, res.Next)
	}
	return nil
}

// pinLookup turns a fresh lookup into one as of a mark that is proved fresh.
func (s *freshness) pinLookup(ctx context.Context, req *api.LookupRequest) (*api.LookupRequest, error) {
	if !req.Fresh || req.AsOf != "" {
		return req, nil
	}
	fresh, err := s.askFresh(ctx)
	if err != nil {
		return nil, err
	}
	pinned := proto.CloneOf(req)
	pinned.Fresh = false
	pinned.AsOf = markAfter(fresh).String()
	return pinned, nil
}

func markAfter(block *ledger.Header) ledger.Mark {
	return ledger.Mark{Era: block.Round.Generation.Era(), Position: block.End()}
}
