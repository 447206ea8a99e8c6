package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

// After a power cut, most acceptors run for a while on empty folders. Then every true disk is back.
func TestVolumesThatAreMountedLateStopNothing(t *testing.T) {
	for _, acceptors := range []int{3, 7} {
		for first := range acceptors {
			t.Run(fmt.Sprint(acceptors, " acceptors, from ", first), func(t *testing.T) {
				s := tell(t, Options{Acceptors: acceptors})
				members := s.Members()
				late := slices.Concat(members, members)[first:][:acceptors/2+1]
				volumes := map[*Machine]*disk{}
				for _, m := range late {
					m.PowerOff()
					volumes[m], m.disk = m.disk, newDisk(nil)
				}
				s.restart(members...)
				s.Run(10 * time.Second)
				for _, m := range late {
					m.PowerOff()
					m.disk = volumes[m]
				}
				s.restart(members...)
				s.append()
			})
		}
	}
}
