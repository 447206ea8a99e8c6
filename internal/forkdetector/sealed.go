package forkdetector

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"example.com/kestrel/audit"
	"example.com/kestrel/internal/await"
	"example.com/kestrel/ledger"
)

// Headers below EvidenceFrom are sealed in the archive, and no node need have them. So when the node is told of a block
// at such a height, by gossip or in an exhibit, it fetches the log's own in the background, and compares them then.

const (
	// lookEvery bounds the fetching that other nodes and clients can cause.
	lookEvery   = gossipEvery
	lookTimeout = time.Minute

	maxReported = 64
	maxAgreed   = 4096
)

// ErrBusy reports sound evidence that the node has had no room to look into.
var ErrBusy = errors.New("too many old blocks wait to be compared with the archive's: send the evidence again later")

// A Log is the node's own chain. It may ask peers and the archive.
type Log interface {
	Ancestor(context.Context, ledger.Height) (*ledger.Header, error)
	CommitFrom(context.Context, ledger.Height) (*ledger.Commit, error)
}

// uncompared is the sealed blocks that wait to be compared.
type uncompared struct {
	added await.Signal

	mu       sync.Mutex
	gossip   map[ledger.Key]*Gossip         // each sender's latest, so that none can crowd out another
	reported map[ledger.Hash]*ledger.Commit // verified, by their first blocks
	agreed   map[ledger.Hash]bool           // gossiped blocks that the log was found to have
}

// isSealed reports whether the node has left a block's height to the archive.
func (w *Detector) isSealed(h ledger.Header) bool {
	return h.Height > 0 && h.Height < w.config.Status().Membership.Custody.EvidenceFrom && !w.committed().Has(h.Height)
}

// compareGossipLater notes gossip that has a sealed head.
func (w *Detector) compareGossipLater(from ledger.Key, b *Gossip) {
	u := &w.uncompared
	u.mu.Lock()
	defer u.mu.Unlock()
	if slices.ContainsFunc(b.Heads, func(h ledger.Header) bool { return w.isSealed(h) && (b.Forked || !u.agreed[h.Hash()]) }) {
		u.gossip[from] = b
		u.added.Raise()
	}
}

// compareCommitsLater notes those of some verified commits that begin with a sealed block. It reports false if it had no room for one.
func (w *Detector) compareCommitsLater(commits []*ledger.Commit) bool {
	u := &w.uncompared
	u.mu.Lock()
	defer u.mu.Unlock()
	for _, c := range commits {
		if !w.isSealed(c.Proposals[0].Header) {
			continue
		} else if len(u.reported) >= maxReported {
			return false
		}
		u.reported[c.Proposals[0].Hash()] = c
		u.added.Raise()
	}
	return true
}

// compareSealed works through what has been noted, until ctx ends.
func (w *Detector) compareSealed(ctx context.Context) {
	u := &w.uncompared
	for {
		select {
		case <-ctx.Done():
			return
		case <-u.added:
		}
		u.mu.Lock()
		gossip, reported := maps.Clone(u.gossip), maps.Clone(u.reported)
		clear(u.gossip) // after a failure, the sender's next gossip brings it back
		u.mu.Unlock()
		for from, b := range gossip {
			look(ctx, func(ctx context.Context) { w.answerSealed(ctx, from, b) })
		}
		for _, c := range reported {
			look(ctx, func(ctx context.Context) { w.judgeSealed(ctx, c) })
		}
	}
}

func look(ctx context.Context, compare func(context.Context)) {
	looking, cancel := context.WithTimeout(ctx, lookTimeout)
	defer cancel()
	compare(looking)
	await.Sleep(ctx, lookEvery)
}

// answerSealed is answer for the sealed heads in some gossip.
func (w *Detector) answerSealed(ctx context.Context, from ledger.Key, b *Gossip) {
	head := w.headCommit()
	var rivals []*ledger.Commit
	var descent []*ledger.Header
	for i, theirs := range b.Heads {
		if !w.isSealed(theirs) {
			continue
		}
		switch rival, err := w.sealedRival(ctx, &theirs); {
		case err != nil:
		case rival != nil:
			rivals = append(rivals, rival)
		case b.Forked && i == len(b.Heads)-1 && audit.Era(head...) > b.Era:
			descent = w.sealedDescent(ctx, head[0].Proposals[0].Height, theirs.Height)
		default:
			w.uncompared.agree(theirs.Hash())
		}
	}
	if len(rivals)+len(descent) > 0 {
		rivals = rivals[:min(len(rivals), maxOwnHeads)]
		w.show(from, &message{Exhibit: audit.Exhibit(w.config.Lineage, slices.Concat(rivals, head)...), Descent: descent})
	}
}

// judgeSealed raises the alarm if the log has another block in the place of a reported one. It tries again until it can tell.
func (w *Detector) judgeSealed(ctx context.Context, theirs *ledger.Commit) {
	u := &w.uncompared
	rival, err := w.sealedRival(ctx, &theirs.Proposals[0].Header)
	if err != nil {
		u.added.Raise()
		return
	}
	if rival != nil {
		w.judge([]*ledger.Commit{theirs}, []*ledger.Commit{rival}, nil, nil)
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	delete(u.reported, theirs.Proposals[0].Hash())
}

// sealedRival returns the log's own commit at the height of a block, or nil if the log has that block.
func (w *Detector) sealedRival(ctx context.Context, theirs *ledger.Header) (*ledger.Commit, error) {
	own, err := w.config.Log.Ancestor(ctx, theirs.Height)
	if err != nil || *own == *theirs {
		return nil, err
	}
	return w.config.Log.CommitFrom(ctx, theirs.Height)
}

// sealedDescent is confirmation for a sealed head. It returns nothing if a header cannot be had.
func (w *Detector) sealedDescent(ctx context.Context, from, to ledger.Height) (headers []*ledger.Header) {
	for _, height := range ledger.Descent(from, to) {
		h, err := w.config.Log.Ancestor(ctx, height)
		if err != nil {
			return nil
		}
		headers = append(headers, h)
	}
	return headers
}

func (u *uncompared) agree(block ledger.Hash) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if len(u.agreed) >= maxAgreed {
		clear(u.agreed)
	}
	u.agreed[block] = true
}
