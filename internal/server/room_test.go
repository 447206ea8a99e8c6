package server_test

import (
	"strings"
	"testing"

	"example.com/kestrel/internal/consensus/paxos"
	"example.com/kestrel/internal/consensus/state"
)

func TestAPackStreamSaysThatTheLogHasNoRoomForAHospital(t *testing.T) {
	n := start(t)
	n.onStatus.Store(new(func(status *paxos.Status) { status.Room = state.Room{"north"} }))
	for hospital, refused := range map[string]bool{"north": false, "south": true} {
		stream, err := n.system(hospital).dialPacks()
		n.must(err)
		res, err := stream.Receive()
		n.must(err)
		if strings.Contains(res.NoRoom, "no room for "+hospital) != refused {
			t.Errorf("%s is told %q", hospital, res.NoRoom)
		}
	}
}
