package paxos

import (
	"testing"

	"example.com/kestrel/ledger"
)

func TestOnlyCurrentSeatsCountTowardsTolerance(t *testing.T) {
	s := &Status{Charter: new(ledger.Charter), Peers: map[ledger.Key]PeerStatus{}}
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
