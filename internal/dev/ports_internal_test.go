package dev

import "testing"

// Half of all picks once began at the first port above the outgoing range, so clusters that started together clashed.
func TestClustersThatShareNoListSeldomGetTheSamePorts(t *testing.T) {
	times := map[string]int{}
	for range 100 {
		addresses, err := pickAddresses(map[string][]int{}, "cluster", 1)
		if err != nil {
			t.Fatal(err)
		}
		if times[addresses[0]]++; times[addresses[0]] == 10 {
			t.Fatalf("ten clusters of a hundred were given %s", addresses[0])
		}
	}
}
