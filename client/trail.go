package client

import (
	"context"
	"slices"

	"example.com/kestrel/internal/kept"
	"example.com/kestrel/ledger"
)

// A recovery that names no fork may still have followed one, since its signer may not have known. A block beyond its base then looks
// like the end that a restore cuts off, though its branch parted lower down. So a client believes that only of what hashes prove.

// maxTrail is about 100 KB.
const maxTrail = 256

// A trail is some of the heads that this process has had, lowest first: each of the latest, and fewer and fewer of those before.
type trail struct {
	heads  []ledger.Header
	lowest ledger.Position // of any block that the process has verified
	proved *ledger.Header  // the head that a node last showed a recovery to have kept, or nil
}

// add makes no gap longer than half of what lies above it.
func (t *trail) add(head *ledger.Header) {
	if len(t.heads) >= maxTrail {
		for i := len(t.heads) - maxTrail/2 - 1; i > 0; i-- {
			if above := t.heads[i+1].Height; above-t.heads[i-1].Height <= (head.Height-above)/2 {
				t.heads = slices.Delete(t.heads, i, i+1)
			}
		}
	}
	t.heads = append(t.heads, *head)
}

// proveTrail asks a node whether the log kept the highest of the client's heads that no recovery is known to have given up.
// If the node cannot show that, the client only promises its caller less.
func (v *verifier) proveTrail(ctx context.Context, from link) {
	v.mu.Lock()
	heads := slices.Clone(v.trail.heads)
	v.mu.Unlock()
	heads = slices.DeleteFunc(heads, func(h ledger.Header) bool { return v.lineage.Overrider(&h) != nil })
	if len(heads) == 0 {
		return
	}
	highest := &heads[len(heads)-1]
	ctx, cancel := context.WithTimeout(ctx, kept.ConfirmTimeout)
	defer cancel()
	if v.proveKept(ctx, from, highest) == nil {
		v.mu.Lock()
		defer v.mu.Unlock()
		v.trail.proved = highest
	}
}

// sharedWith returns how many entries the branch of a commit that a recovery gave up is proved to share with the log. It needs the lock.
func (v *verifier) sharedWith(r *ledger.Recovery, lost *ledger.Commit) ledger.Position {
	if slices.ContainsFunc(lost.Proposals, func(p ledger.Proposal) bool { return p.Parent == r.Base.Hash }) {
		return r.End
	}
	if h := v.trail.proved; h != nil && v.lineage.Overrider(h) == nil {
		return min(h.End(), lost.Proposals[0].First)
	}
	return 0
}
