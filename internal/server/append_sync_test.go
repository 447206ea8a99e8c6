package server

import (
	"net/http"
	"testing"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/consensus/paxos"
)

type relayedOrNot struct {
	Node
	relayed bool
}

func (n relayedOrNot) Status() *paxos.Status { return &paxos.Status{Relayed: n.relayed} }

func TestOnlyANodeWithNoSeatLeavesTheSyncToAClientThatAsks(t *testing.T) {
	asks := http.Header{api.SyncsHeader: {"1"}}
	replica, acceptor := &appendServer{host: &host{node: relayedOrNot{relayed: true}}}, &appendServer{host: &host{node: relayedOrNot{}}}
	switch {
	case !replica.leavesSyncToClient(asks):
		t.Error("a commit is synced twice")
	case replica.leavesSyncToClient(nil):
		t.Error("a replica does not sync for a client that keeps nothing")
	case acceptor.leavesSyncToClient(asks):
		t.Error("an acceptor acknowledges before its sync")
	}
}
