package node

import (
	"bytes"
	"errors"
	"log/slog"
	"slices"
	"testing"

	"example.com/kestrel/internal/consensus/chain"
	"example.com/kestrel/internal/consensus/paxos"
	"example.com/kestrel/internal/headroom"
	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/internal/node/config"
	"example.com/kestrel/internal/store/disk/vfs"
)

func TestLeaversAreHoldersUntilTheNextMatchmakersAreCommitted(t *testing.T) {
	l := ledgertest.New(1, 7, 2)
	leaver, stayer := l.Seat(3), l.Seat(4)
	membership := *l.State.Membership
	membership.Members = slices.Clone(membership.Members)
	membership.Member(leaver.Node).Acceptor = false
	for _, want := range []bool{false, true} {
		status := &paxos.Status{Seat: leaver, Charter: l.Charter(), Membership: &membership}
		if got := standingOf(status, headroom.Ample); got.Leaving != want || got.Group != 7 {
			t.Errorf("in generation %d the leaver says %+v", membership.Generation, got)
		}
		status.Seat = stayer
		if standingOf(status, headroom.Ample).Leaving {
			t.Errorf("in generation %d one that stays says that it leaves", membership.Generation)
		}
		membership.Generation++
	}
}

// A vote waits for its block's sync, and not for the pack store's. But a peer whose copy of the block lacks the body is served from there alone.
func TestABodyThatRodeInAPendingBlockCanBeFetchedAfterACrash(t *testing.T) {
	l := ledgertest.New(1, 3, 0)
	b := l.Append("order")
	n := &node{machine: Machine{FS: vfs.NewMem()}, config: &config.Node{DataDir: "/data"}, lineage: l.Lineage, log: slog.New(slog.DiscardHandler)}
	if _, err := n.openStores(); err != nil {
		t.Fatal(err)
	}
	synced := make(chan struct{})
	n.store.Write([]chain.Write{{Block: l.Block(1).Block}, {Block: b.Block}}, func() { close(synced) })
	<-synced
	if err := errors.Join(n.packs.Close(), n.store.Close()); err != nil {
		t.Fatal(err)
	}

	if _, err := n.openStores(); err != nil {
		t.Fatal(err)
	}
	defer n.store.Close()
	defer n.packs.Close()
	if body, err := n.packs.Body(&b.Packs[0].PackHeader); err != nil || !bytes.Equal(body, b.Packs[0].Body) {
		t.Errorf("the pack store has %d bytes of the body: %v", len(body), err)
	}
}
