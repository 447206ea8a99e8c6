package paxos

import (
	"testing"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/ledger"
)

func TestOnlyCurrentSeatsCountTowardsTolerance(t *testing.T) {
	s := &Status{Charter: new(ledger.Charter), Membership: new(state.Membership), Peers: map[ledger.Key]PeerStatus{}}
	for i := range byte(7) {
		seat := ledger.Seat{Node: ledger.Key{i}, Incarnation: 1}
		s.Charter.Acceptors, s.Peers[seat.Node] = append(s.Charter.Acceptors, seat), PeerStatus{Alive: true, Seat: seat}
	}
	s.Charter.Matches.Of = s.Charter.Acceptors
	dead, restarted := ledger.Key{1}, ledger.Key{2}
	s.Peers[dead] = PeerStatus{Seat: s.Peers[dead].Seat}
	s.Peers[restarted] = PeerStatus{Alive: true, Seat: ledger.Seat{Node: restarted, Incarnation: 2}}
	if got := s.Tolerates(); got != 1 || s.Current(dead) || s.Current(restarted) || !s.Current(ledger.Key{3}) {
		t.Errorf("with one of seven dead and one restarted, it tolerates %d", got)
	}
	s.Charter.Matches.Of = s.Charter.Acceptors[:5]
	if got := s.Tolerates(); got != 0 {
		t.Errorf("with three of five matchmakers current, it tolerates %d", got)
	}
}

// A newcomer learns how much it lacks only once it has its seat. That is far more than it had left before.
func TestANewcomerIsStuckOnlyWhileWhatItLacksDoesNotFall(t *testing.T) {
	rv := &reviewer{env: new(env), headway: map[ledger.Key]headway{}}
	newcomer := new(state.Member)
	stuck := func(lacking uint64) bool {
		r := &report{peers: map[ledger.Key]PeerStatus{}}
		rv.now += heartbeatEvery
		rv.reviewWork(r, newcomer, "copying history", 0, lacking, "")
		return r.troubled
	}
	stuck(0)
	lacking := uint64(1 << 20)
	for ; rv.now < 2*stuckFor; lacking-- {
		if stuck(lacking) {
			t.Fatalf("it is called stuck after %v, though it copies all the time", rv.now)
		}
	}
	for !stuck(lacking) {
		if rv.now > 4*stuckFor {
			t.Fatal("it copies nothing, and is never called stuck")
		}
	}
}

// The groups are as large as they may be, and no follower reaches any matchmaker. There are 155 million ways to leave seats out.
func TestManyCutLinksAreCountedQuickly(t *testing.T) {
	s := &Status{Charter: new(ledger.Charter), Membership: new(state.Membership), Peers: map[ledger.Key]PeerStatus{}}
	for i := range byte(ledger.MaxGroupSeats) {
		seat := ledger.Seat{Node: ledger.Key{1, i}, Incarnation: 1}
		s.Charter.Matches.Of, s.Peers[seat.Node] = append(s.Charter.Matches.Of, seat), PeerStatus{Alive: true, Seat: seat}
	}
	for i := range byte(ledger.MaxGroupSeats) {
		seat := ledger.Seat{Node: ledger.Key{2, i}, Incarnation: 1}
		s.Charter.Acceptors, s.Peers[seat.Node] = append(s.Charter.Acceptors, seat), PeerStatus{Alive: true, Seat: seat}
	}
	for cut, seat := range s.Charter.Acceptors[1:] {
		if got, want := s.Tolerates(), max(0, ledger.MaxGroupSeats/2-cut); got != want {
			t.Errorf("with %d followers cut off, it tolerates %d, want %d", cut, got, want)
		}
		s.Peers[seat.Node] = PeerStatus{Alive: true, Seat: seat, CutFrom: s.Charter.Matches.Of.Nodes()}
	}
}
