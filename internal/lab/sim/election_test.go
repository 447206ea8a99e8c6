package sim

import (
	"fmt"
	"slices"
	"testing"
)

// All seven restart, and five are fully connected. The other two cannot hear three of those, so they can book a round and never open it.
func TestStuckCandidatesDoNotTakeTurnsForEver(t *testing.T) {
	for first := range 7 {
		t.Run(fmt.Sprint(first), func(t *testing.T) {
			s := tell(t, Options{Acceptors: 7})
			nodes := slices.SortedFunc(slices.Values(s.Members()), func(a, b *Machine) int { return a.Key().Compare(b.Key()) })
			nodes = slices.Concat(nodes[first:], nodes[:first])
			for _, from := range nodes[4:] {
				s.Cut(from, nodes[0])
				s.Cut(from, nodes[1])
			}
			s.restart(nodes...)
			if !s.Append(timeout) {
				t.Errorf("no append\n%s", s.describe())
			}
		})
	}
}
