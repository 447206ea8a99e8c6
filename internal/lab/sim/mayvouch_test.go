package sim

import "testing"

func TestTheExplorerVouchesOnlyWhereNoQuorumIsLeft(t *testing.T) {
	for name, c := range map[string]struct {
		erased   bool
		restarts int
		may      bool
	}{
		"all restart, and one disk is old":     {false, 5, false},
		"all restart, and one disk is empty":   {true, 5, true},
		"three restart, and one disk is empty": {true, 3, true},
		"two restart, and one disk is empty":   {true, 2, false},
	} {
		t.Run(name, func(t *testing.T) {
			s := tell(t, Options{Acceptors: 5})
			all := s.Members()
			backup := all[0].Backup()
			if c.erased {
				backup = 0
			}
			s.append()
			all[0].Restore(backup)
			s.restart(all[:c.restarts]...)
			if s.mayVouch() != c.may {
				t.Errorf("mayVouch must be %v", c.may)
			}
		})
	}
}
