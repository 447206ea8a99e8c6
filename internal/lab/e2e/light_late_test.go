package e2e

import (
	"fmt"
	"testing"

	"example.com/kestrel/internal/lab/slowtest"
	"example.com/kestrel/internal/tools/bench"
	"example.com/kestrel/ledger"
)

// The feeds of such a log begin within an epoch.
func TestALightNodeBeginsInALogThatHasJustBeenSwitched(t *testing.T) {
	slowtest.Mark(t)
	s := beginOn(t, (*story).startReleased, bench.Random, 20, 2*timeout)
	s.wantHealthy()
	s.addSecondStore()
	s.switchTo(ledger.Protocol9)
	name, err := s.cluster.EnrolLight("pharmacy")
	s.must(err)
	s.start(name)
	var began float64
	s.await(func() error {
		m, err := s.metricsOf(name)
		height := m["kestrel_light_height"]
		if began == 0 {
			began = height
		}
		if err == nil && height <= began {
			return fmt.Errorf("the light node is at block %v", height)
		}
		return err
	})
}
