package server

import (
	"context"
	"encoding/binary"
	"time"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/cluster/relay"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/ledger"
)

// A gateway sends all that it takes to every acceptor, so the acceptors should have equal
// shares of the nodes that pass appends on. They are dealt out in order of admission, and the
// acceptor that a node is dealt to is its home. No load or delay enters into it: writers that
// flee a slow gateway make the next one slow.

// awayFor is how long a stream stays at another acceptor before it tries its home again.
// A newcomer has that long to catch up.
const awayFor = 10 * time.Second

// rankOf returns a node's turn in the deal. One that holds no membership goes by its key.
func rankOf(membership *state.Membership, node ledger.Key) int {
	if i := membership.Index(node); i >= 0 {
		return i
	}
	return int(binary.BigEndian.Uint16(node[:]))
}

// choice returns the acceptor for a node that has left so many since its home.
// Nodes that share a home go on to different ones.
func choice(acceptors []relay.Contact, rank, left int) relay.Contact {
	n := len(acceptors)
	if left%n == 0 {
		return acceptors[rank%n]
	}
	return acceptors[(rank+1+(rank/n+left%n-1)%(n-1))%n]
}

func (u *upstream) home() *acceptor { return u.reach(choice(u.acceptors(), u.rank(), 0)) }

// goHome opens a leg at the home and makes that the upstream again, if it can get
// something committed in good time. Otherwise it returns nil.
func (u *upstream) goHome(ctx context.Context, a *acceptor) *leg {
	l, err := within(ctx, upstreamTimeout, func(ctx context.Context) (*leg, error) {
		if u.barred(a.Key) {
			return nil, errBarred
		}
		if _, err := a.Head(ctx, &api.HeadRequest{Fresh: true}); err != nil {
			return nil, err
		}
		return openLeg(ctx, a)
	})
	if err != nil {
		return nil
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	u.current, u.left = a, 0
	return l
}
