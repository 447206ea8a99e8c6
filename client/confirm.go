package client

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/ledger"
)

const (
	confirmEvery   = time.Second
	confirmPause   = 20 * time.Millisecond // between requests, however fast commits come
	confirmTimeout = 2 * time.Second       // for one request, and for all that Close makes

	// A commit that has waited for overdueAfter may be above the end of an idle log. So the
	// client then makes the log grow, with fresh reads, until nodes can judge that commit.
	overdueAfter = 4 * time.Second
)

// A question is what a node is asked about its head.
type question struct {
	fresh   bool
	confirm api.Confirm
}

// end asks a node for the log's length. A node can give a fresh one only while
// it is in touch with a quorum, so this is also the test of a node worth using.
func (v *verifier) end(ctx context.Context, from link, fresh bool) (ledger.Position, error) {
	commit, err := v.ask(ctx, from, question{fresh: fresh})
	if err != nil {
		return 0, err
	}
	return commit.Proposals[len(commit.Proposals)-1].End(), v.accept(commit)
}

// ask returns a node's head, which is verified and not yet accepted. If the head is above the client's highest
// commit, it is proved to descend from that. If it is to be fresh, it is proved to be made after the call began.
func (v *verifier) ask(ctx context.Context, from link, q question) (*ledger.Commit, error) {
	if err := v.ended(); err != nil {
		return nil, err
	}
	seen := v.kept.sample(q.confirm != api.Confirm_CONFIRM_UNSPECIFIED)
	request := &api.HeadRequest{Seen: v.headersOf(seen.commits), Confirm: q.confirm}
	var nonce ledger.Nonce
	if q.fresh {
		rand.Read(nonce[:])
		request.Nonce = nonce[:]
	}
	res, err := from.Head(ctx, request)
	if err != nil {
		return nil, callError(err)
	} else if len(res.GetExhibit()) > 0 {
		return nil, v.judge(res.GetExhibit(), seen.commits)
	}
	commit := new(ledger.Commit)
	if err := ledger.Unmarshal(res.GetCommit(), commit); err != nil {
		return nil, err
	}
	if err := v.verify(ctx, from, commit); err != nil {
		return nil, err
	}
	if err := addHeaders(seen.headers, commit, res.GetDescent()); err != nil {
		return nil, err
	}
	v.credit(res.GetHeads(), seen.headers)

	highest := tipOf(seen.highest)
	if q.fresh && !follows(commit, nonce, res.GetNoncePath()) {
		return nil, errors.New("its head is not proved to be fresh")
	}
	if seen.highest != nil && (q.fresh || tipOf(commit).Height > highest.Height) && !seen.headers.Ancestry(tipOf(commit).Hash)[highest.Hash] {
		return nil, fmt.Errorf("its head is not proved to descend from %v, which this client has verified", highest)
	}
	return commit, nil
}

func follows(commit *ledger.Commit, nonce ledger.Nonce, encoded []byte) bool {
	var path ledger.NoncePath
	return ledger.Unmarshal(encoded, &path) == nil && commit.Proposals[0].Follows(nonce, path)
}

// addHeaders adds those of a commit and of a descent. Each goes under its own hash, so a false one links nothing.
func addHeaders(headers ledger.Headers, commit *ledger.Commit, descent [][]byte) error {
	for i := range commit.Proposals {
		headers[commit.Proposals[i].Hash()] = &commit.Proposals[i].Header
	}
	for _, encoded := range descent {
		h := new(ledger.Header)
		if err := ledger.Unmarshal(encoded, h); err != nil {
			return err
		}
		headers[h.Hash()] = h
	}
	return nil
}

// credit counts each signed head for the commits that it is shown to descend from.
func (v *verifier) credit(heads [][]byte, headers ledger.Headers) {
	for _, encoded := range heads[:min(len(heads), 2)] {
		var head ledger.Head
		if ledger.Unmarshal(encoded, &head) == nil && v.lineage.CheckHead(&head) == nil && !v.nodes.isBarred(head.Node.Key) {
			v.kept.credit(head.Node.Hospital, headers.Ancestry(head.Tip.Hash), v.nodes.enoughHospitals())
		}
	}
}

// keepConfirming follows the head, and has the kept commits confirmed, until the client is closed.
func (c *Client) keepConfirming() {
	ticker := time.NewTicker(confirmEvery)
	defer ticker.Stop()
	for turn := 1; sleep(c.ctx, confirmPause); turn++ {
		q := question{confirm: api.Confirm_CONFIRM_AS_KNOWN}
		select {
		case <-c.ctx.Done():
			return
		case <-ticker.C:
		case <-c.verifier.kept.crowded:
			q.confirm = api.Confirm_CONFIRM_SOON
		}
		_, waited := c.verifier.kept.backlog()
		n := c.nodes.inTurn(turn, waited > overdueAfter)
		if waited == 0 {
			q.confirm = api.Confirm_CONFIRM_UNSPECIFIED
		} else if waited > overdueAfter {
			q = question{fresh: turn%2 == 0, confirm: api.Confirm_CONFIRM_SOON} // only a fresh one needs a quorum
		}
		if best := c.nodes.best(anyNode); n == nil && waited > 0 && len(best) > 0 {
			n = best[0] // such as a spare that the caller has named
		}
		if n != nil {
			c.confirmAt(n, q)
		}
	}
}

func (c *Client) confirmAt(n *node, q question) {
	ctx, cancel := context.WithTimeout(c.ctx, confirmTimeout)
	defer cancel()
	commit, err := c.verifier.ask(ctx, n.link(), q)
	if err == nil {
		_ = c.verifier.accept(commit) // calls report it
	} else if !q.fresh && c.ctx.Err() == nil {
		_ = c.nodes.blame(n, err)
	}
}

// confirmRest tries, for a short time, to leave none of this process's commits unconfirmed.
func (c *Client) confirmRest() {
	done := func() bool { own, _ := c.verifier.kept.backlog(); return own == 0 }
	if done() || c.verifier.ended() != nil {
		return
	}
	ctx, cancel := context.WithTimeout(c.sockets, min(confirmTimeout, cmp.Or(c.options.Timeout, confirmTimeout)))
	defer cancel()
	var attempts atomic.Int64
	pick(ctx, c.nodes, anyNode, func(ctx context.Context, n *node) (struct{}, error) {
		_, err := c.verifier.ask(ctx, n.link(), question{fresh: attempts.Add(1)%3 == 0, confirm: api.Confirm_CONFIRM_SOON})
		if done() {
			return struct{}{}, nil
		}
		return struct{}{}, cmp.Or(err, errors.New("it left commits unconfirmed"))
	})
}

// Unconfirmed returns how many of the commits that this client verified had not been confirmed by nodes of two
// hospitals when it was closed, and the evidence bundle that keeps them. Call it after [Client.Close]. A later
// client with the same profile has them confirmed, or ends with a [*ForkError].
func (c *Client) Unconfirmed() (commits int, file string) {
	commits, _ = c.verifier.kept.backlog()
	return commits, c.keptFile
}
