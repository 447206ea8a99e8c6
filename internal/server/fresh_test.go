package server_test

import (
	"testing"

	"example.com/kestrel/internal/holder/holdertest"
	"example.com/kestrel/internal/server"
)

// A replica may be fed another branch between the proof's coming and its own chain's getting that far.
func TestAFreshReadWaitsForTheBlockAndNotForItsHeight(t *testing.T) {
	leader := holdertest.NewLeader()
	replica := leader.Follow(t, 0)
	other := leader.Fork().Append("on the branch that the log keeps").Header
	own := leader.Append("on the replica's branch").Header
	for _, where := range []string{"at", "above"} {
		replica.Hear()
		if err := server.Reach(t.Context(), replica.Holder, leader, &own); err != nil {
			t.Errorf("with its head %s its own block: %v", where, err)
		}
		if server.Reach(t.Context(), replica.Holder, leader, &other) == nil {
			t.Errorf("a head %s the height of another branch's block passes for fresh", where)
		}
		leader.Append("later")
	}
}
