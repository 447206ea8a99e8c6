package hl7

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestAGaugeGrowsWhileTheLogIsOutOfReach(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := NewMetrics()
		m.watch(func() Lag { return Lag{} })
		for _, silence := range []time.Duration{time.Minute, time.Second} {
			time.Sleep(silence)
			families, err := m.registry.Gather()
			check(t, err)
			got := 0.0
			for _, family := range families {
				if family.GetName() == "kestrel_hl7_out_of_touch_seconds" {
					got = family.GetMetric()[0].GetGauge().GetValue()
				}
			}
			if got != silence.Seconds() {
				t.Errorf("after %v the gauge is %v", silence, got)
			}
			m.reachedLog()
		}
	})
}
