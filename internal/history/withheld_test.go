package history

import (
	"bufio"
	"context"
	"errors"
	"net"
	"net/http"
	"net/http/httptest"
	"regexp"
	"testing"

	"github.com/johannesboyne/gofakes3"
	"github.com/johannesboyne/gofakes3/backend/s3mem"

	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/store/blockstore"
	"example.com/kestrel/ledger"
)

// overPipes answers each request on a connection of its own, in memory.
func overPipes(handler http.HandlerFunc) archive.Dial {
	return func(context.Context, string, string) (net.Conn, error) {
		near, far := net.Pipe()
		go func() {
			defer far.Close()
			if r, err := http.ReadRequest(bufio.NewReader(far)); err == nil {
				w := httptest.NewRecorder()
				handler(w, r)
				response := w.Result()
				defer response.Body.Close()
				response.Close = true
				_ = response.Write(far) // the caller may have hung up
			}
		}()
		return near, nil
	}
}

func TestEntriesThatHaveRottedInTheStoreAreGoneOnceTheyAreWrittenOff(t *testing.T) {
	t.Setenv("AWS_ACCESS_KEY_ID", "test")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "test")
	simulate(t, 40, func(c *historyCluster) {
		backend := s3mem.New()
		c.must(backend.CreateBucket("orders"))
		store, rotten := gofakes3.New(backend).Server(), regexp.MustCompile(`/bodies/.*/020-`)
		a, err := archive.OpenThrough(overPipes(func(w http.ResponseWriter, r *http.Request) {
			if r.Method == http.MethodGet && rotten.MatchString(r.URL.Path) {
				w.WriteHeader(http.StatusServiceUnavailable)
				return
			}
			store.ServeHTTP(w, r)
		}), "s3://orders/log?region=test&endpoint=http://127.0.0.1:9000", c.log.ID)
		c.must(err)
		marker := ledger.Hash{1}
		c.must(a.Mark(c.Context(), marker))
		for h := ledger.Height(10); h <= 30; h += 10 {
			_, err := a.Put(c.Context(), marker, c.log.Lineage, archive.Spans{*c.log.Span(h-9, h)})
			c.must(err)
		}
		c.log.State.Membership.Archive = marker
		c.record(func(custody *state.Custody) { custody.ExpiredBelow = 21 })
		c.keepFrom.Store(31)
		n := c.start(0, Config{Archive: archive.Only(a), Archiver: new(fakeArchiver)}).follow(31, 40)
		c.await("it has all the evidence", func() bool { return n.store.Inventory().Proven.Has(1) })
		if _, err := n.Read(c.Context(), 12, 1); !errors.Is(err, archive.ErrWithheld) || errors.As(err, new(*GoneError)) {
			c.Errorf("before the write-off a read gives %v", err)
		}
		c.record(func(custody *state.Custody) { custody.Lost = blockstore.Ranges{{Low: 11, High: 20}} })
		n.wantStart(12, 21)
	})
}
