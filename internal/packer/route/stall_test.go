package route

import (
	"testing"
	"time"

	"example.com/kestrel/ledger"
)

func TestABacklogIsSentAgainOnlyOnceItHasHadTimeToArrive(t *testing.T) {
	for packs, transit := range map[int]time.Duration{1: 50 * time.Millisecond, 20: time.Second, 60: maxTransit} {
		s := newSender()
		s.uplink.LinkBytesPerSecond = testBudget
		s.SetTime(time.Second)
		for range packs {
			s.Add(&ledger.Pack{PackHeader: ledger.PackHeader{Bytes: testPackBytes}, Body: make([]byte, testPackBytes)})
		}
		tickAt := func(now time.Duration) (resent uint64) {
			s.SetTime(now)
			s.Tick()
			return s.Resent()
		}
		tickAt(2 * time.Second)
		s.Hear(s.links[0], s.links[0].standing, 1)
		due := 2*time.Second + StallAfter + transit
		if early, late := tickAt(due-time.Millisecond), tickAt(due+time.Millisecond); early > 0 || late == 0 {
			t.Errorf("of %d packs, %d copies were sent again before %v, and %d after", packs, early, due, late)
		}
	}
}
