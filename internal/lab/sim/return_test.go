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
