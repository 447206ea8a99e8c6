package follow

import (
	"testing"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/ledger"
)

func TestNoFullReplicaDependsOnAScopedNode(t *testing.T) {
	membership := new(state.Membership)
	for i := range byte(80) {
		m := state.Member{Acceptor: i < 3, Rank: i}
		m.Enrolment.Key, m.Replica, m.Scoped = ledger.Key{i + 1}, i >= 3, i >= 3 && i%4 != 0
		membership.Members = append(membership.Members, m)
	}
	scoped := func(node ledger.Key) bool { return membership.Member(node).Scoped }
	tree := newTree(membership)
	for i, node := range tree.replicas {
		for _, parent := range tree.placeOf(node).candidates {
			if scoped(parent) && !scoped(node) {
				t.Errorf("the full replica %v may ask the scoped node %v for outlines", node, parent)
			}
		}
		if i > 0 && rankOf(membership, tree.replicas[i-1]) >= rankOf(membership, node) {
			t.Errorf("the rank of %v is not its place in the tree", node)
		}
	}
	groups, _ := formGroups(membership)
	for _, group := range groups {
		for _, node := range group {
			if scoped(node) {
				t.Errorf("the scoped node %v is in a replica group", node)
			}
		}
	}
	if len(tree.replicas) != 77 || len(groups) != 2 {
		t.Errorf("the tree has %d nodes, and there are %d groups", len(tree.replicas), len(groups))
	}
}
