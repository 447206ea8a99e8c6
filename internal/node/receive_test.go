package node

import (
	"testing"

	"example.com/kestrel/internal/consensus/paxos"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/forkdetector"
	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/internal/peer"
	"example.com/kestrel/internal/store/disk/vfs"
	"example.com/kestrel/ledger"
)

func TestARevokedKeysFrameThatCameDuringTheStartIsDropped(t *testing.T) {
	log, thief := ledgertest.New(1, 3, 0), ledger.Key{1}
	n := &node{loop: newLoop(), started: make(chan struct{})}
	if n.barred(thief, "") {
		t.Fatal("the network would not have let the frame in")
	}

	var err error
	n.status.Store(&paxos.Status{Membership: &state.Membership{Revoked: []state.Revocation{{Key: thief}}}})
	if n.forkDetector, err = forkdetector.New(forkdetector.Config{Lineage: log.Lineage, Status: n.Status, FS: vfs.NewMem(), DataDir: "/data"}); err != nil {
		t.Fatal(err)
	}
	close(n.started)
	if err := n.receive(thief, peer.Control, paxos.Encode(&paxos.Fetch{From: 1})); err != nil || len(n.events) > 0 {
		t.Errorf("%d frames reached the core: %v", len(n.events), err)
	}
}
