package client

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/ledger"
)

// A verifier checks what nodes say against genesis, and keeps what it has checked.
type verifier struct {
	lineage  *ledger.Lineage
	fetcher  *lineageFetcher
	newRound chan struct{} // signalled when the head enters a round: the members may have changed
	saved    savedEvidence

	onFork  func(*ForkError)
	forking sync.Once
	fork    atomic.Pointer[ForkError]

	mu         sync.Mutex
	head       ledger.Header    // the highest block known to be committed
	headCommit *ledger.Commit   // of that block alone, or nil at genesis
	witnessed  []*ledger.Commit // some earlier heads; replaced, never changed
}

func newVerifier(genesis *ledger.Genesis) *verifier {
	return &verifier{lineage: ledger.NewLineage(genesis), newRound: make(chan struct{}, 1)}
}

// check verifies a commit, fetching from its sender any charters that it needs.
// Everything that the client believes about the log passes through here.
func (v *verifier) check(ctx context.Context, from link, commit *ledger.Commit) error {
	if fork := v.fork.Load(); fork != nil {
		return fork
	}
	if len(commit.Proposals) == 0 {
		return errors.New("it sent a commit with no block")
	}
	last := &commit.Proposals[len(commit.Proposals)-1].Header
	for _, h := range []*ledger.Header{last, &commit.Proposals[0].Header} { // an anchor may lie between them
		if err := v.fetcher.fetch(ctx, from, h.Charter, h.Round); err != nil {
			return fmt.Errorf("fetching the lineage: %w", err)
		}
	}
	if err := v.lineage.CheckCommit(commit); err != nil {
		return fmt.Errorf("it sent a bad proof: %w", err)
	}
	if err := v.compare(commit); err != nil {
		return err
	}
	v.saved.add(v.lineage, commit)
	v.advance(commit)
	return nil
}

// advance makes the last block of a verified commit the head, if it is higher.
func (v *verifier) advance(commit *ledger.Commit) {
	last := commit.Proposals[len(commit.Proposals)-1:]
	h := &last[0].Header
	v.mu.Lock()
	defer v.mu.Unlock()
	if h.Height <= v.head.Height {
		return
	}
	if v.head.Height > 0 && h.Round != v.head.Round {
		signal(v.newRound)
	}
	v.head, v.headCommit = *h, &ledger.Commit{Proposals: last, Certificate: commit.Certificate}
}

func (v *verifier) latest() ledger.Header {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.head
}

// decode is check for an encoded commit.
func (v *verifier) decode(ctx context.Context, from link, encoded []byte) (*ledger.Commit, error) {
	commit := new(ledger.Commit)
	if err := ledger.Unmarshal(encoded, commit); err != nil {
		return nil, err
	}
	return commit, v.check(ctx, from, commit)
}

// end asks a node for the log's length. A node can give a fresh one only while
// it is in touch with a quorum, so this is also the test of a node worth using.
func (v *verifier) end(ctx context.Context, from link, fresh bool) (ledger.Position, error) {
	if fork := v.fork.Load(); fork != nil {
		return 0, fork
	}
	seen := v.witness(nil)
	head, err := from.Head(ctx, &api.HeadRequest{Fresh: fresh, Seen: v.headersOf(seen)})
	if err != nil {
		return 0, callError(err)
	} else if len(head.GetExhibit()) > 0 {
		return 0, v.judge(head.GetExhibit(), seen)
	}
	commit, err := v.decode(ctx, from, head.GetCommit())
	if err != nil {
		return 0, err
	}
	v.witness(commit)
	return commit.Proposals[len(commit.Proposals)-1].End(), nil
}

// Genesis returns the root of trust that the client verifies against.
func (c *Client) Genesis() *ledger.Genesis { return c.verifier.lineage.Genesis() }

// signal wakes whoever waits on a channel of capacity 1.
func signal(ch chan<- struct{}) {
	select {
	case ch <- struct{}{}:
	default:
	}
}
