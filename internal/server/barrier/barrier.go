// Package barrier proves that reads are fresh. It does the job of Raft's ReadIndex, but the
// reader need not trust the node: the reader draws a nonce, and gets a committed header whose
// hash depends on that nonce. Every append acknowledged before the nonce was drawn is at or
// below that header, unless the log has forked.
//
// A node gathers its readers' nonces under one Merkle root, the barrier, and sends that to the
// leader. Each barrier also hashes in the one before, if that is still on its way. So whichever is
// committed serves all the earlier ones, and only the latest is ever queued or sent again.
package barrier

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"example.com/kestrel/internal/await"
	"example.com/kestrel/internal/consensus/chain"
	"example.com/kestrel/internal/consensus/paxos"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/ledger"
)

const (
	// maxSent bounds the barriers on their way, and so the length of a path. Further nonces wait their turn.
	maxSent = 64
	// maxNonces bounds those in one barrier.
	maxNonces = 1 << 14

	sendEvery   = time.Millisecond       // at most, so that many reads share one barrier
	resendAfter = 300 * time.Millisecond // a new leader is sent the barrier at once
)

// Both errors are safe to try again after.
var (
	ErrFull    = errors.New("too many fresh reads are waiting at this node")
	ErrStopped = errors.New("the node is stopping")
)

// A Proof shows that the first block of Commit was made after a nonce.
type Proof struct {
	Commit ledger.Commit
	Path   ledger.NoncePath
}

// A Queue holds one node's barriers until they are committed. It is safe for concurrent use.
type Queue struct {
	seat    ledger.Seat
	send    func(*paxos.Barrier)
	poked   await.Signal
	stopped chan struct{}

	mu     sync.Mutex
	next   *group   // not yet sent, or nil
	sent   []*group // oldest first
	resend bool
}

// A group is the nonces that were first sent together.
type group struct {
	leaves []ledger.Hash
	tree   ledger.Tree // over leaves
	chain  ledger.Tree // over the root of tree and the barrier before, if that was on its way
	root   ledger.Hash // of chain

	passed chan struct{}
	proof  Proof // from tree's root up; set before passed is closed
}

// New returns the queue of a seat. Send passes a barrier to the leader. It must not block, and may lose it.
func New(seat ledger.Seat, send func(*paxos.Barrier)) *Queue {
	return &Queue{seat: seat, send: send, poked: await.NewSignal(), stopped: make(chan struct{})}
}

// Pass waits until a block made after the nonce is committed at this node. It needs a live quorum.
func (q *Queue) Pass(ctx context.Context, nonce ledger.Nonce) (*Proof, error) {
	g, index := q.join(nonce)
	if g == nil {
		return nil, ErrFull
	}
	q.poked.Raise()
	select {
	case <-g.passed:
		return &Proof{g.proof.Commit, append(g.tree.Steps(index), g.proof.Path...)}, nil
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	case <-q.stopped:
		return nil, ErrStopped
	}
}

// join adds a nonce to the group that has not been sent yet. It returns nil if that is full.
func (q *Queue) join(nonce ledger.Nonce) (_ *group, index int) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.next == nil {
		q.next = &group{passed: make(chan struct{})}
	}
	if len(q.next.leaves) == maxNonces {
		return nil, 0
	}
	q.next.leaves = append(q.next.leaves, nonce.Leaf())
	return q.next, len(q.next.leaves) - 1
}

// Resend sends the latest barrier again, because a new leader may lack it.
func (q *Queue) Resend() {
	q.mu.Lock()
	q.resend = true
	q.mu.Unlock()
	q.poked.Raise()
}

// Run sends barriers until ctx ends.
func (q *Queue) Run(ctx context.Context) {
	defer close(q.stopped)
	var lost <-chan time.Time
	for {
		select {
		case <-ctx.Done():
			return
		case <-lost:
			q.Resend()
		case <-q.poked:
			if root, ok := q.due(); ok {
				q.send(&paxos.Barrier{Barrier: state.Barrier{Gateway: q.seat, Root: root}})
				lost = time.After(resendAfter)
				time.Sleep(sendEvery)
			}
		}
	}
}

// due returns the barrier to send now, if there is one.
func (q *Queue) due() (root ledger.Hash, ok bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	ok = q.resend && len(q.sent) > 0
	q.resend = false
	if g := q.next; g != nil && len(q.sent) < maxSent {
		g.tree = ledger.NewTree(g.leaves)
		roots := []ledger.Hash{g.tree.Root()}
		if len(q.sent) > 0 {
			roots = append(roots, q.sent[len(q.sent)-1].root)
		}
		g.chain = ledger.NewTree(roots)
		q.sent = append(q.sent, g)
		g.root = g.chain.Root()
		q.next = nil
		ok = true
	}
	if !ok {
		return root, false
	}
	return q.sent[len(q.sent)-1].root, true
}

// Commit tells the queue of newly committed blocks. It does not block.
func (q *Queue) Commit(c *chain.Commit) {
	q.mu.Lock()
	defer q.mu.Unlock()
	for i, b := range c.Blocks {
		for place, barrier := range b.Barriers {
			if last := slices.IndexFunc(q.sent, func(g *group) bool { return g.root == barrier.Root }); last >= 0 {
				q.release(last, Proof{c.Span().Commit(i), b.BarrierTree().Steps(place)})
			}
		}
	}
}

// release lets go all who wait for the barriers up to sent[last], given the proof of that one's root.
func (q *Queue) release(last int, above Proof) {
	for _, g := range slices.Backward(q.sent[:last+1]) {
		g.proof = Proof{above.Commit, append(g.chain.Steps(0), above.Path...)}
		close(g.passed)
		if len(g.chain[0]) > 1 {
			above.Path = append(g.chain.Steps(1), above.Path...)
		}
	}
	q.sent = slices.Delete(q.sent, 0, last+1)
	if q.next != nil {
		q.poked.Raise()
	}
}
