package sim

import (
	"fmt"
	"testing"
)

func TestATrueDiskThatMissedAChangeDoesNotLeadTheCopiesOfItsGroup(t *testing.T) {
	s := tell(t, Options{Acceptors: 3})
	founders, sleeper := s.Members(), s.followers()[0]
	sleeper.PowerOff()
	backups := []int{founders[0].Backup(), founders[1].Backup(), founders[2].Backup()}
	s.Replace(founders...)
	for _, m := range founders {
		s.await("released", func() bool { return s.Released(m) })
	}
	s.append()
	for _, m := range s.machines {
		m.PowerOff()
	}
	for i, m := range founders {
		if m != sleeper {
			m.Restore(backups[i])
			m.copied = true
		}
		m.Start()
	}
	if s.Await(timeout, func() bool { return sleeper.Status().Charter.Acceptors.Has(sleeper.Status().Seat) }) {
		t.Error("the founders certified a round, though they have been replaced")
	}
}

func TestNodesThatWereMovedDuringAPowerCutNeedNoPerson(t *testing.T) {
	for acceptors, moved := range map[int]int{2: 1, 3: 1, 7: 3} {
		t.Run(fmt.Sprint(moved, " of ", acceptors), func(t *testing.T) {
			s := tell(t, Options{Acceptors: acceptors})
			for _, m := range s.Members()[:moved] {
				m.copied = true
			}
			s.restart(s.Members()...)
			s.append()
			s.awaitHealth()
		})
	}
}
