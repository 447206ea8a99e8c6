package archiver

import (
	"net/http"
	"slices"
	"sync/atomic"
	"testing"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/store/disk"
)

// dropsOnceAllowed reports whether a node drops blocks just after the bucket has begun to allow requests of some method.
func dropsOnceAllowed(t *testing.T, method string) bool {
	var loosened atomic.Bool
	c, k := inBucket(t, func(r *http.Request) string {
		if loosened.Load() && r.Method == method {
			return ""
		}
		return refuseChanges(r)
	})
	if below := k.Release(t.Context(), disk.Range{Low: 1, High: 1}); below != 2 {
		t.Fatalf("it may drop the blocks below %d, and says %v", below, k.Problems())
	}
	loosened.Store(true)
	return k.Release(t.Context(), disk.Range{Low: 2, High: c.top()}) > 2
}

func TestDropsEndAsSoonAsTheBucketAllowsDeletes(t *testing.T) {
	for _, method := range []string{http.MethodDelete, http.MethodPost, http.MethodPut} {
		if dropsOnceAllowed(t, method) {
			t.Errorf("a %s is allowed, and it drops on the strength of an earlier probe", method)
		}
	}
}

func TestAReleaseWaitsForAProbeFromAfterTheLeaverLeft(t *testing.T) {
	for _, loosen := range []bool{false, true} {
		var loosened atomic.Bool
		c, k := inBucket(t, func(r *http.Request) string {
			if loosened.Load() {
				return ""
			}
			return refuseChanges(r)
		})
		standing := func() Standing {
			k.findMarker(t.Context())
			k.tick(t.Context())
			return k.Standing()
		}
		if s := standing(); s.Faulty || k.AwaitsProbe(s) {
			t.Fatalf("with no leaver, it stands at %+v, and says %v", s, k.Problems())
		}
		loosened.Store(loosen)
		c.locked(func() {
			c.membership = new(*c.membership)
			c.membership.Members = slices.Clone(c.membership.Members)
			leaver := c.member(2)
			leaver.Acceptor, leaver.Matchmaker, leaver.Standing, leaver.Changed = false, false, state.Leaving, c.log.Head().Height
		})
		if s := standing(); !s.Faulty && !k.AwaitsProbe(s) {
			t.Error("it would witness the release on the strength of an earlier probe")
		}
		k.probeForRelease(t.Context())
		if s := standing(); s.Faulty != loosen || k.AwaitsProbe(s) {
			t.Errorf("that the policy is loosened is %v. It stands at %+v, and says %v", loosen, s, k.Problems())
		}
	}
}
