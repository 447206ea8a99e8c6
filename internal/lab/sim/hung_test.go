package sim

import (
	"slices"
	"testing"
	"time"

	"example.com/kestrel/internal/consensus/paxos"
)

func TestASeatWhoseDiskHangsDoesNotCount(t *testing.T) {
	s := tell(t, Options{Acceptors: 5})
	hung := []*Machine{s.Leader(), s.followers()[0]}
	for _, m := range hung {
		m.Hang(3 * paxos.HungAfter)
	}
	s.append()
	s.Run(2 * paxos.HungAfter)
	if leader := s.Leader(); leader == nil || slices.Contains(hung, leader) {
		t.Fatalf("no sound node has taken the lead\n%s", s.describe())
	}
	status := s.Leader().Status()
	if status.Tolerates() != 0 || status.Routine || !status.Peers[hung[0].Key()].Stuck || !status.Peers[hung[1].Key()].Stuck {
		t.Errorf("it tolerates %d, and takes it for routine work: %v\n%s", status.Tolerates(), status.Routine, s.describe())
	}
	s.await("the disks count again", func() bool { return s.Healthy() && s.Leader().Status().Tolerates() == 2 })
}

func TestASpareTakesTheSeatOfAHungDisk(t *testing.T) {
	s := tell(t, Options{Acceptors: 3, ReplaceAfter: time.Second})
	s.readySpare()
	hung := s.followers()[0]
	hung.Hang(time.Hour)
	s.append()
	s.await("released", func() bool { return s.Released(hung) })
	s.awaitHealth()
}
