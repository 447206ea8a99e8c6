package follow

import (
	"testing"
	"time"

	"example.com/kestrel/ledger"
)

// All were a second late, and all but one have caught up. At the peak a link has 50 MB/s to spare for that second's 130 MB.
func TestAMateHasTimeToDrainWhatAllWereLateWith(t *testing.T) {
	slow := &source{node: ledger.Key{1}}
	f := &scheduler{plan: &groupPlan{groups: []group{{slow.node}}}}
	f.noteTypical(map[*source]lag{slow: {planned: time.Second}})
	late := time.Second
	for ; late > 0; late -= tickEvery * (worldLink - peak) / peak {
		f.noteTypical(nil)
		if allowed := f.lagAllowed(slow); late > allowed {
			t.Fatalf("it is passed by when it is %v late, and may be %v", late, allowed)
		}
	}
	for range time.Second / tickEvery {
		f.noteTypical(nil)
	}
	if allowed := f.lagAllowed(slow); allowed != leastLag+hopLag {
		t.Errorf("a second after the backlog has drained, a mate may still be %v late", allowed)
	}
}
