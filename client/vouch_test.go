package client

import (
	"testing"

	"example.com/kestrel/internal/api"
)

// A follower's view, which knows of few peers, used to end a vouch before its work was done.
func TestAVouchLastsUntilItsNodeIsSeenInNewSeats(t *testing.T) {
	view := &api.StatusResponse{
		Peers:   []*api.Peer{{Name: "seated", Alive: true, Current: true}, {Name: "waiting", Alive: true}, {Name: "silent"}},
		Members: []*api.Member{{Name: "gone", Standing: api.Standing_STANDING_RELEASED}},
	}
	for name, want := range map[string]struct{ before, after bool }{
		"seated": {false, false}, "waiting": {true, true}, "silent": {false, true}, "unheard": {false, true}, "gone": {false, false},
	} {
		if before, after := needsVouch(view, name, false), needsVouch(view, name, true); before != want.before || after != want.after {
			t.Errorf("%s: before a vouch %t, and after one %t; want %+v", name, before, after, want)
		}
	}
}
