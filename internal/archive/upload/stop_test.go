package upload

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/johannesboyne/gofakes3"
	"github.com/johannesboyne/gofakes3/backend/s3mem"

	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/ledger"
)

// stopDuringUpload stops a node just as its store has taken a segment's bodies. The store may then hang. It returns what a reader says of the archive's end.
func stopDuringUpload(t *testing.T, grace time.Duration, hangs bool) error {
	c := newCluster(t, t.TempDir(), 1, 3, 0)
	c.grow(1)
	running, stop := context.WithCancel(t.Context())
	defer stop()
	backend := s3mem.New()
	c.must(backend.CreateBucket("orders"))
	s3 := gofakes3.New(backend).Server()
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPut && hangs && running.Err() != nil {
			<-t.Context().Done()
			return
		}
		s3.ServeHTTP(w, r)
		if r.Method == http.MethodPut && strings.Contains(r.URL.Path, "/bodies/") {
			stop()
		}
	}))
	t.Cleanup(server.Close)
	t.Setenv("AWS_ACCESS_KEY_ID", "test")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "test")
	a, err := archive.Open("s3://orders/log?region=test&endpoint="+server.URL, c.log.ID)
	c.must(err)
	marker := ledger.Hash{1}
	c.must(a.Mark(t.Context(), marker))

	u := c.uploads(0).stores[state.MainStore]
	u.store, u.grace = a, grace
	u.stopping = func() bool { return running.Err() != nil }
	if _, err := u.upload(running, marker, disk.Range{Low: 1, High: c.top()}); hangs && err == nil {
		t.Fatal("the upload finished")
	}
	reader := archive.NewReader(a, c.log.Lineage.Branch())
	top, err := reader.Top(t.Context())
	c.must(err)
	above, err := reader.Above(t.Context(), top)
	c.must(err)
	return above.Err(top)
}

func TestAStopFinishesTheSegmentThatItHasBegun(t *testing.T) {
	if err := stopDuringUpload(t, timeout, false); err != nil {
		t.Error(err)
	}
}

// The test above tells the uploader itself that it is stopping.
func TestAnUploaderKnowsThatItsRunHasEnded(t *testing.T) {
	c := newCluster(t, t.TempDir(), 1, 3, 0)
	ended, stop := context.WithCancel(t.Context())
	stop()
	u := c.uploads(0).stores[state.MainStore]
	if u.run(ended); !u.stopping() {
		t.Error("it would cut an upload off at once")
	}
}

// It also shows that a store which hangs does not hold a stop up.
func TestAnUploadThatIsCutOffIsCalledUnfinishedOrDamaged(t *testing.T) {
	err := stopDuringUpload(t, stopGrace, true)
	if !errors.Is(err, archive.ErrDamaged) || !strings.Contains(err.Error(), "unfinished or damaged") {
		t.Errorf("a reader says: %v", err)
	}
}
