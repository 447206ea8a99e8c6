package archiver

import (
	"cmp"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/johannesboyne/gofakes3"
	"github.com/johannesboyne/gofakes3/backend/s3mem"

	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/internal/lab/slowtest"
	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/ledger"
)

// The log is longer than the archivers' window, and they all restart.
func TestNothingIsLeftToAnArchiveThatAllowsDeletes(t *testing.T) {
	simulate(t, 3, 0, func(c *cluster) {
		c.strict = true
		c.start()
		for _, segments := range []int{windowSegments + 10, 2} {
			c.grow(segments)
			time.Sleep(2 * archive.MaxLag)
			if h := c.firstLost(1); h != 0 {
				c.Errorf("the backup lacks block %d", h)
			}
			if n := c.nodes[0]; c.keepFrom() != 1 || !n.says("so no disk is freed") || len(n.Problems()) > 0 {
				c.Errorf("KeepFrom is %d, and a node says %v and %v", c.keepFrom(), n.Problems(), n.Caveats())
			}
			objects := len(c.objects(archive.Bodies))
			for _, n := range slices.Clone(c.nodes) {
				n.stop()
			}
			c.start()
			if time.Sleep(archive.MaxLag); len(c.objects(archive.Bodies)) != objects {
				c.Errorf("a restart has made %d objects of %d", len(c.objects(archive.Bodies)), objects)
			}
		}
	})
}

// An earlier release has archived and trimmed the log. A replica that only drops must probe too.
func TestNothingMoreIsDroppedToAnArchiveThatAllowsDeletes(t *testing.T) {
	simulate(t, 3, 1, func(c *cluster) {
		c.start()
		c.grow(2)
		c.awaitArchived()
		for _, n := range slices.Clone(c.nodes) {
			n.stop()
		}
		c.strict = true
		for i := range c.nodes {
			if below := c.keeper(i).Release(c.Context(), disk.Range{Low: 1, High: c.top()}); below > 1 {
				c.Errorf("node %d may drop the blocks below %d", i, below)
			}
		}
		keepFrom := c.keepFrom()
		c.start()
		c.grow(2)
		time.Sleep(archive.MaxLag)
		if n := c.nodes[0]; c.keepFrom() != keepFrom || !n.Failing() || n.Sound() || !n.says("deletable_archive") || c.firstLost(1) != 0 {
			c.Errorf("KeepFrom has gone from %d to %d, the backup lacks block %d, and a node says %v", keepFrom, c.keepFrom(), c.firstLost(1), n.Problems())
		}
	})
}

// statusOf has the codes that are no refusals.
var statusOf = map[string]int{"SlowDown": http.StatusServiceUnavailable, "SlowDownRead": http.StatusServiceUnavailable, "InternalError": http.StatusInternalServerError}

// inBucket returns a keeper whose log has been trimmed to a bucket. refusal may give the code of an error to answer with.
func inBucket(t *testing.T, refusal func(*http.Request) string) (*cluster, *Keeper) {
	t.Setenv("AWS_ACCESS_KEY_ID", "test")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "test")
	c := &cluster{T: t, log: ledgertest.NewAt(ledger.FirstProtocol, 1, 3, 0), acceptors: 3, dir: t.TempDir(), strict: true}
	c.grow(1)
	marker := ledger.Hash{1}
	c.membership = new(*c.log.State.Membership)
	c.membership.KeepFrom, c.membership.Archive, c.membership.ArchivedFrom = c.log.Head().Height+1, marker, 1
	backend := s3mem.New()
	c.must(backend.CreateBucket("orders"))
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
	config := c.keeper(0).config
	var err error
	config.Archive, err = archive.OpenThrough(nil, "s3://orders/log?region=test&endpoint="+server.URL, c.log.ID)
	c.must(err)
	c.must(config.Archive.Mark(t.Context(), marker))
	k := New(config)
	_, err = k.upload(t.Context(), marker, disk.Range{Low: 1, High: c.top()})
	c.must(err)
	return c, k
}

func refuseChanges(r *http.Request) string {
	if r.Method != http.MethodGet && r.Header.Get("If-None-Match") != "*" {
		return "AccessDenied"
	}
	return ""
}

func TestBlocksAreDroppedOnlyWhileTheBucketRefusesDeletes(t *testing.T) {
	var loosened atomic.Bool
	c, k := inBucket(t, func(r *http.Request) string {
		if loosened.Load() {
			return ""
		}
		return refuseChanges(r)
	})
	if below := k.Release(t.Context(), disk.Range{Low: 1, High: 1}); below != 2 {
		t.Fatalf("it may drop the blocks below %d, and says %v", below, k.Problems())
	}
	loosened.Store(true)
	if lasts := time.Until(k.protection.found.Load().until); lasts > time.Minute {
		t.Errorf("it relies on a probe for %v", lasts)
	}
	k.protection.found.Load().until = time.Time{}
	if below := k.Release(t.Context(), disk.Range{Low: 2, High: c.top()}); below > 2 {
		t.Errorf("it may drop the blocks below %d, and says %v", below, k.Problems())
	}
}

func TestNothingIsDroppedWhileTheProbeGetsNoVerdict(t *testing.T) {
	c, k := inBucket(t, func(r *http.Request) string {
		if r.Method == http.MethodDelete {
			return "InvalidAccessKeyId"
		}
		return refuseChanges(r)
	})
	if below := k.Release(t.Context(), disk.Range{Low: 1, High: c.top()}); below > 1 || len(k.Problems()) == 0 {
		t.Errorf("it may drop the blocks below %d, and says %v", below, k.Problems())
	}
}

func TestAPlaceThatIsNotTheLogsArchiveIsNotProbed(t *testing.T) {
	var changes atomic.Int64
	_, k := inBucket(t, func(r *http.Request) string {
		if r.Method != http.MethodGet {
			changes.Add(1)
		}
		return ""
	})
	changes.Store(0)
	if err := k.checkMarker(t.Context(), ledger.Hash{2}, false); err == nil || changes.Load() > 0 {
		t.Errorf("after %d requests for a change, the check gives %v", changes.Load(), err)
	}
}

func TestBlocksInColdStorageAreKeptAndAreNotCalledLost(t *testing.T) {
	c, k := inBucket(t, func(r *http.Request) string {
		if r.Method == http.MethodGet && strings.Contains(r.URL.Path, "/bodies/") {
			return "InvalidObjectState"
		}
		return refuseChanges(r)
	})
	below := k.Release(t.Context(), disk.Range{Low: 1, High: c.top()})
	if said := strings.Join(k.Problems(), "\n"); below > 1 || strings.Contains(said, "has lost") || !strings.Contains(said, "cold storage") {
		t.Errorf("it may drop the blocks below %d, and says %q", below, said)
	}
}

func TestTheRestOfASegmentIsReadAgainIfItComesDueMuchLater(t *testing.T) {
	simulateAlone(t, 0, func(c *cluster) {
		c.start()
		c.grow(1)
		c.awaitArchived()
		k := c.keeper(0) // it does not run, so no scrub finds the rot first
		if below := k.Release(c.Context(), disk.Range{Low: 1, High: c.top() - 1}); below != c.top() {
			c.Fatalf("it may drop the blocks below %d", below)
		}
		for _, n := range slices.Clone(c.nodes) {
			n.stop()
		}
		for _, path := range c.bodiesOf(c.top()) {
			info, err := os.Stat(path)
			c.must(err)
			c.must(os.WriteFile(path, make([]byte, info.Size()), 0o600))
		}
		time.Sleep(2 * listingLasts)
		if k.Release(c.Context(), disk.Range{Low: c.top(), High: c.top()}) > c.top() {
			c.Error("it may drop the last copy of a block")
		}
	})
}

func TestASlowStorePassesTheProbe(t *testing.T) {
	slowtest.Mark(t)
	var slow atomic.Bool
	c, k := inBucket(t, func(r *http.Request) string {
		if slow.Load() {
			time.Sleep(checkTimeout / 10)
		}
		return refuseChanges(r)
	})
	slow.Store(true)
	c.must(k.checkReliable(t.Context(), c.status(0)))
}
