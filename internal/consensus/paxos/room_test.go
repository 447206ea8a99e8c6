package paxos

import (
	"math"
	"testing"
	"time"

	"example.com/kestrel/internal/headroom"
	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/ledger"
)

func TestTheLogIsFullOnlyWhenNoMajorityHasRoom(t *testing.T) {
	full, hour := headroom.Room{Level: headroom.Full}, headroom.Room{Left: time.Hour}
	for name, story := range map[string]struct {
		others map[int]headroom.Room // the rest are silent
		want   headroom.Room
	}{
		"one is full":                {map[int]headroom.Room{0: full, 2: {}}, headroom.Room{}},
		"and another fills":          {map[int]headroom.Room{0: full, 2: hour}, hour},
		"two are full":               {map[int]headroom.Room{0: full, 2: {Level: headroom.Exhausted}}, full},
		"one is full, and one quiet": {map[int]headroom.Room{0: full}, full},
		"there is no quorum":         {nil, headroom.Room{}},
	} {
		l := ledgertest.New(1, 3, 0)
		v := newVictim(t, l)
		for i, room := range story.others {
			v.view.peers[l.Seat(i).Node] = &peer{Heartbeat: &Heartbeat{Holding: Holding{Room: room}}, aliveUntil: math.MaxInt64}
		}
		if got := v.view.groupRoom(); got != story.want {
			t.Errorf("%s: the log's room is %+v", name, got)
		}
	}
}

// A node of the last release refuses a heartbeat with any further field.
func TestAHeartbeatGivesTheRoomOnlyFromVersion9(t *testing.T) {
	room := headroom.Room{Level: headroom.Short, Left: time.Minute}
	for protocol, want := range map[ledger.Protocol]headroom.Room{ledger.Protocol8: {}, ledger.Protocol9: room} {
		l := ledgertest.NewAt(protocol, 1, 3, 0)
		l.Append("a")
		v := newVictim(t, l)
		v.Observe(Holding{Room: room}, 0)
		m, err := Decode(Encode(v.view.ownHeartbeat()))
		if err != nil || m.(*Heartbeat).Holding.Room != want {
			t.Errorf("at version %d the heartbeat is %+v: %v", protocol, m, err)
		}
	}
}
