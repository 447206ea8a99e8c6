package node

import (
	"testing"

	"example.com/kestrel/internal/consensus/paxos"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/ledger"
)

func TestOneNodeCanNameOnlySoManyUnknownLeaders(t *testing.T) {
	var h hints
	liar, honest, membership := ledger.Key{1}, ledger.Key{2}, new(state.Membership)
	taken := func(from ledger.Key, leader byte) bool {
		m := &paxos.Heartbeat{Leader: ledger.Key{3, leader}, LeaderAddress: "somewhere"}
		learnt := h.take(from, m, membership)
		if named := m.Leader != (ledger.Key{}); named != learnt {
			t.Errorf("the network learns of it: %v; the core hears of it: %v", learnt, named)
		}
		return learnt
	}
	for i := range byte(2 * maxHints) {
		if taken(liar, i) != (i < maxHints) {
			t.Fatalf("leader %d of one node is taken: %v", i, i >= maxHints)
		}
	}
	if !taken(liar, 0) || !taken(honest, 200) {
		t.Error("the limit holds against a repeat, or against another node")
	}
	membership.Members = []state.Member{{NodeInfo: state.NodeInfo{Enrolment: ledger.Enrolment{Key: ledger.Key{3, 0}}}}}
	if !taken(liar, 201) {
		t.Error("a name that proved to be a member's still counts")
	}
}
