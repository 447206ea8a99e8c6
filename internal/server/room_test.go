package server_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/consensus/paxos"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/server"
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

func TestTheOnlyAcceptorRefusesItsOwnHospitalIfTheLogHasNoRoom(t *testing.T) {
	n := start(t, func(c *server.Config) {
		full := *c.Node.Status()
		full.Room = state.Room{"south"}
		full.Membership = new(*full.Membership)
		full.Membership.Members = []state.Member{*full.Membership.Member(full.Seat.Node)}
		c.Node = frozen{c.Node, &full}
	})
	first := func(writer int) string { return fmt.Sprintf(`{"writer":"w%d","sequence":1,"payload":"b25l"}`, writer) }
	ward := n.system("north")
	for tries := 1; ward.statusOf(api.LogAppendProcedure, first(tries), nil) == http.StatusOK; tries++ {
		if tries == 20 { // the first may be sent before the packer has heard, and this test's leader has room
			t.Fatal("the appends are not refused")
		}
	}
	ward.post("Log/Append", first(0), 400, "no room for north")
}
