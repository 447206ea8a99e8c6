package sim

import (
	"testing"
	"time"

	"example.com/kestrel/ledger"
)

func TestAReleasedNodeReturnsThoughOthersThatWereReleasedStillRun(t *testing.T) {
	s := tell(t, Options{Acceptors: 3})
	patched := s.followers()[0]
	s.Replace(patched)
	s.await("released", func() bool { return s.Released(patched) })
	patched.PowerOff()
	old := s.Members()
	heirs := s.Replace(old...)
	s.await("all are released", func() bool { return s.Released(old[0]) && s.Released(old[1]) && s.Released(old[2]) })
	patched.Start()
	s.Run(3 * time.Second)

	s.Insist(ledger.Replacing(heirs[0].Name + "=" + patched.Name))
	s.await("it has taken the role", func() bool { return s.Released(heirs[0]) && s.hasSeat(patched) })
	s.awaitHealth()
}

func TestAMatchmakerThatHasForgottenItsRoleCatchesUp(t *testing.T) {
	for _, disk := range []string{"empty", "from when it was a spare"} {
		t.Run(disk, func(t *testing.T) {
			t.Parallel()
			s := story{New(Options{Acceptors: 3, Matchmakers: 3}), t}
			s.append()
			heir, old := s.readySpare(), s.machines[3]
			s.Run(time.Second)
			backup := heir.Backup()
			if disk == "empty" {
				backup = 0
			}
			s.Insist(ledger.Replacing(old.Name + "=" + heir.Name))
			s.await("released", func() bool { return s.Released(old) })
			old.PowerOff()

			heir.Restore(backup)
			heir.Start()
			s.await("it has a seat again", func() bool { return s.charter.Matchmakers().Has(heir.Status().Seat) })
			if err := s.Err(); err != nil {
				t.Error(err)
			}
		})
	}
}
