package verify

import (
	"cmp"
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/johannesboyne/gofakes3"
	"github.com/johannesboyne/gofakes3/backend/s3mem"

	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/lab/slowtest"
	"example.com/kestrel/ledger"
)

// statusOf has the codes that are no refusals.
var statusOf = map[string]int{"SlowDown": http.StatusServiceUnavailable, "SlowDownRead": http.StatusServiceUnavailable, "InternalError": http.StatusInternalServerError}

// inBucket returns a world, on the true clock, whose first store is a bucket with one segment. refusal may give the code of an error to answer with.
func inBucket(t *testing.T, refusal func(*http.Request) string) *world {
	t.Setenv("AWS_ACCESS_KEY_ID", "test")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "test")
	w := newWorld(t)
	backend := s3mem.New()
	w.must(backend.CreateBucket("orders"))
	store := gofakes3.New(backend).Server()
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if code := refusal(r); code != "" {
			w.WriteHeader(cmp.Or(statusOf[code], http.StatusForbidden))
			_, _ = w.Write([]byte("<Error><Code>" + code + "</Code></Error>"))
			return
		}
		store.ServeHTTP(w, r)
	}))
	t.Cleanup(server.Close)
	w.addresses[first] = "s3://orders/log?region=test&endpoint=" + server.URL
	w.adjust = func(c *Config) { c.Deletable = false }
	w.must(w.open(first).Mark(t.Context(), markers[first]))
	w.grow(1, both...)
	return w
}

func refuseChanges(r *http.Request) string {
	if r.Method != http.MethodGet && r.Header.Get("If-None-Match") != "*" {
		return "AccessDenied"
	}
	return ""
}

func TestALoosenedPolicyIsSeenWithinAMinute(t *testing.T) {
	var loosened atomic.Bool
	w := inBucket(t, func(r *http.Request) string {
		if loosened.Load() {
			return ""
		}
		return refuseChanges(r)
	})
	s := w.store(first)
	if seen := s.Look(t.Context(), markers[first]); seen != (Sighting{Marker: markers[first]}) {
		t.Fatalf("it sees %+v", seen)
	}
	loosened.Store(true)
	if lasts := time.Until(s.protection.Load().until); lasts > time.Minute {
		t.Errorf("it relies on a probe for %v", lasts)
	}
	s.protection.Load().until = time.Time{}
	if seen := s.Look(t.Context(), markers[first]); !errors.Is(seen.Flaw, archive.ErrDeletable) {
		t.Errorf("it sees %+v", seen)
	}
}

func TestAProbeThatGetsNoVerdictIsNoPass(t *testing.T) {
	w := inBucket(t, func(r *http.Request) string {
		if r.Method == http.MethodDelete {
			return "InvalidAccessKeyId"
		}
		return refuseChanges(r)
	})
	if seen := w.store(first).Look(t.Context(), markers[first]); seen.Err == nil || seen.Marker != (ledger.Hash{}) {
		t.Errorf("it sees %+v", seen)
	}
	w.adjust = nil
	if seen := w.store(first).Look(t.Context(), markers[first]); seen.Flaw == nil || seen.Marker != markers[first] {
		t.Errorf("where any store is accepted, it sees %+v", seen)
	}
}

func TestAPlaceThatIsNotTheStoreIsNotProbed(t *testing.T) {
	var changes atomic.Int64
	w := inBucket(t, func(r *http.Request) string {
		if r.Method != http.MethodGet {
			changes.Add(1)
		}
		return ""
	})
	changes.Store(0)
	if seen := w.store(first).Look(t.Context(), ledger.Hash{9}); seen.Marker != markers[first] || seen.Flaw == nil || changes.Load() > 0 {
		t.Errorf("after %d requests for a change, it sees %+v", changes.Load(), seen)
	}
}

func TestAMarkerIsWrittenOnlyWhereThereIsNone(t *testing.T) {
	simulate(t, func(w *world) {
		w.unmount(second)
		v := w.verifier(0)
		if seen := v.Store(second).Look(w.Context(), markers[second]); seen != (Sighting{Volume: seen.Volume}) {
			w.Errorf("in an empty place it sees %+v", seen)
		}
		for _, store := range both {
			marker, err := v.Store(store).Mark(w.Context())
			if w.must(err); marker == (ledger.Hash{}) || (marker == markers[store]) != (store == first) {
				w.Errorf("store %s has the marker %v", store, marker)
			}
		}
	})
}

func TestASlowStorePassesTheProbe(t *testing.T) {
	slowtest.Mark(t)
	var slow atomic.Bool
	w := inBucket(t, func(r *http.Request) string {
		if slow.Load() {
			time.Sleep(markerTimeout / 10)
		}
		return refuseChanges(r)
	})
	slow.Store(true)
	if seen := w.store(first).Look(t.Context(), markers[first]); seen != (Sighting{Marker: markers[first]}) {
		t.Errorf("it sees %+v", seen)
	}
}

func TestAnObjectThatTheStoreKeepsFailingToGiveIsWithheldAndStoredAgain(t *testing.T) {
	for code, isDamage := range map[string]bool{"SlowDownRead": true, "InternalError": true, "InvalidObjectState": true, "SlowDown": false} {
		t.Run(code, func(t *testing.T) {
			var rotten atomic.Pointer[string]
			w := inBucket(t, func(r *http.Request) string {
				if r.Method == http.MethodPut && strings.Contains(r.URL.Path, "/bodies/") {
					rotten.CompareAndSwap(nil, new(r.URL.Path))
				} else if path := rotten.Load(); path != nil && r.URL.Path == *path {
					return code
				}
				return refuseChanges(r)
			})
			r, err := w.readBack(first)
			if r.Missing.Has(1) != isDamage || (r.Withheld != nil) != isDamage || (err == nil) != isDamage {
				t.Fatalf("a reading finds %+v, with %v", r, err)
			}
			if isDamage {
				w.fill(first, second)
				w.wantWhole(first)
			}
		})
	}
}

func TestAScrubThatGetsNowhereIsReported(t *testing.T) {
	var failing atomic.Bool
	w := inBucket(t, func(r *http.Request) string {
		if failing.Load() && strings.Contains(r.URL.Path, "/bodies/") {
			return "InvalidToken"
		}
		return refuseChanges(r)
	})
	v := w.verifier(0)
	s := v.Store(first)
	c := &readingChore{store: s, rota: rota{lotBlocks: segmentBlocks}, paidAt: time.Now(), head: w.status(0).Committed, failingSince: time.Now().Add(-time.Minute)}
	failing.Store(true)
	if c.step(t.Context(), s.watch()); len(v.Problems()) != 1 || !strings.HasPrefix(v.Problems()[0], "store main: the archive is failing to give") {
		t.Errorf("it says %q", v.Problems())
	}
	failing.Store(false)
	if c.step(t.Context(), s.watch()); len(v.Problems()) > 0 {
		t.Errorf("it still says %q", v.Problems())
	}
}
