package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

// mountLate runs some acceptors on empty folders for a while, and restarts others beside them. Then all restart on their true disks.
func (s story) mountLate(late []*Machine, restarted ...*Machine) {
	members := s.Members()
	volumes := map[*Machine]*disk{}
	for _, m := range late {
		m.PowerOff()
		volumes[m], m.disk = m.disk, newDisk(nil)
	}
	s.restart(restarted...)
	s.Run(10 * time.Second)
	for _, m := range late {
		m.PowerOff()
		m.disk = volumes[m]
	}
	s.restart(members...)
}

func TestVolumesThatAreMountedLateBesideARunningLeaderStopNothing(t *testing.T) {
	for _, acceptors := range []int{3, 7} {
		t.Run(fmt.Sprint(acceptors), func(t *testing.T) {
			s := tell(t, Options{Acceptors: acceptors})
			late := s.followers()[:acceptors/2+1]
			s.mountLate(late, late...)
			s.append()
		})
	}
}

func TestVolumesThatAreMountedLateStopNothing(t *testing.T) {
	for _, acceptors := range []int{3, 7} {
		for first := range acceptors {
			t.Run(fmt.Sprint(acceptors, " acceptors, from ", first), func(t *testing.T) {
				s := tell(t, Options{Acceptors: acceptors})
				members := s.Members()
				late := slices.Concat(members, members)[first:][:acceptors/2+1]
				s.mountLate(late, members...)
				s.append()
			})
		}
	}
}
