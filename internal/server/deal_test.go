package server_test

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"example.com/kestrel/internal/follow"
	"example.com/kestrel/internal/server"
)

func contacts(count int) (all []follow.Contact) {
	for i := range count {
		all = append(all, follow.Contact{ClientAddress: fmt.Sprint("acceptor:", 1+i)})
	}
	return all
}

func TestNodesAreDealtEvenlyAndTryEveryAcceptor(t *testing.T) {
	const firstRank, nodes = 9, 60
	for count := 1; count <= 9; count++ {
		all := contacts(count)
		for _, dead := range append(contacts(count)[1:], follow.Contact{}) {
			served := map[follow.Contact]int{}
			for rank := firstRank; rank < firstRank+nodes; rank++ {
				var order []follow.Contact
				for left := range count {
					if next := server.Choice(all, rank, left); slices.Contains(order, next) {
						t.Fatalf("node %d tries %v twice among %d", rank, next, count)
					} else if next != dead {
						order = append(order, next)
					}
				}
				served[order[0]]++
			}
			if shares := slices.Collect(maps.Values(served)); slices.Max(shares)-slices.Min(shares) > 2 {
				t.Errorf("without %v, %d acceptors serve %v", dead, count, shares)
			}
		}
	}
}
