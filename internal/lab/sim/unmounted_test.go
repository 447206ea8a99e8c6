package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/kestrel/ledger"
)

// mountLate runs some acceptors on empty folders for a while, and restarts others beside them, a gap apart. Then all restart on their true disks.
func (s story) mountLate(late []*Machine, gap time.Duration, restarted ...*Machine) {
	volumes := map[*Machine]*disk{}
	for _, m := range late {
		m.PowerOff()
		volumes[m], m.disk = m.disk, newDisk(nil)
	}
	for _, m := range restarted {
		s.restart(m)
		s.Run(gap)
	}
	s.Run(10 * time.Second)
	for _, m := range late {
		m.PowerOff()
		m.disk = volumes[m]
	}
	s.restart(s.machines...)
}

// wantWhole requires more than an append, which one last round can give to a log that will never open another.
func (s story) wantWhole() {
	s.t.Helper()
	s.append()
	s.await("every node has a seat", func() bool {
		seats := slices.Concat(s.charter.Acceptors, s.charter.Matchmakers())
		return !slices.ContainsFunc(s.machines, func(m *Machine) bool {
			return slices.ContainsFunc(seats, func(seat ledger.Seat) bool { return seat.Node == m.Key() && seat != m.Status().Seat })
		})
	})
	s.Leader().PowerOff()
	s.append()
}

func TestVolumesThatAreMountedLateBesideARunningLeaderStopNothing(t *testing.T) {
	for _, acceptors := range []int{3, 7} {
		for _, gap := range []time.Duration{0, 50 * time.Millisecond, 300 * time.Millisecond, 3 * time.Second} {
			t.Run(fmt.Sprint(acceptors, " acceptors, ", gap, " apart"), func(t *testing.T) {
				s := tell(t, Options{Acceptors: acceptors})
				late := s.followers()[:acceptors/2+1]
				s.mountLate(late, gap, late...)
				s.wantWhole()
			})
		}
	}
}

func TestVolumesThatAreMountedLateInOnlyOneGroupStopNothing(t *testing.T) {
	for i, group := range []string{"acceptors", "matchmakers"} {
		t.Run(group, func(t *testing.T) {
			t.Parallel()
			s := story{New(Options{Acceptors: 3, Matchmakers: 3}), t}
			s.append()
			s.Run(5 * time.Second)
			late := slices.DeleteFunc(slices.Clone(s.machines[3*i:][:3]), func(m *Machine) bool { return m == s.Leader() })[:2]
			s.mountLate(late, 0, late...)
			s.wantWhole()
			if err := s.Err(); err != nil {
				t.Error(err)
			}
		})
	}
}

// The round that the leader books cannot open without a vouch. It must not need one once every true disk is back.
func TestAVolumeThatIsMountedLateBesideARestartNeedsNoVouch(t *testing.T) {
	s := tell(t, Options{Acceptors: 3})
	s.mountLate(s.followers()[:1], 0, s.followers()...)
	s.wantWhole()
}

func TestVolumesThatAreMountedLateStopNothing(t *testing.T) {
	for _, acceptors := range []int{3, 7} {
		for first := range acceptors {
			t.Run(fmt.Sprint(acceptors, " acceptors, from ", first), func(t *testing.T) {
				s := tell(t, Options{Acceptors: acceptors})
				members := s.Members()
				late := slices.Concat(members, members)[first:][:acceptors/2+1]
				s.mountLate(late, 0, members...)
				s.wantWhole()
			})
		}
	}
}
