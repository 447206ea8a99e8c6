package archiver

import (
	"net/http"
	"sync/atomic"
	"testing"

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
