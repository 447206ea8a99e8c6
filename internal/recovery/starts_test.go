package recovery

import (
	"net/http"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/johannesboyne/gofakes3"
	"github.com/johannesboyne/gofakes3/backend/s3mem"

	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/ledger"
)

func TestOldSnapshotsAreListedOnlyIfNoRecentOneWillDo(t *testing.T) {
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	backend := s3mem.New()
	must(backend.CreateBucket("orders"))
	store := gofakes3.New(backend).Server()
	var requests atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		requests.Add(1)
		store.ServeHTTP(w, r)
	}))
	defer server.Close()
	t.Setenv("AWS_ACCESS_KEY_ID", "test")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "test")
	l, marker := ledgertest.New(1, 3, 0), ledger.Hash{1}
	a, err := archive.Open("s3://orders/log?region=test&endpoint="+server.URL, l.ID)
	must(err)
	must(a.Mark(t.Context(), marker))
	var want []ledger.Height
	for h := ledger.Height(100 << 16); h > 0; h -= 1 << 16 {
		must(a.PutSnapshot(t.Context(), marker, 0, state.New(l.Lineage).Snapshot(h)))
		want = append(want, h)
	}

	s := &index{archive: &archived{place: a, reader: archive.NewReader(a, l.Lineage)}, last: ledger.Header{Height: want[0]}}
	requests.Store(0)
	var got []ledger.Height
	for from, err := range s.starts(t.Context()) {
		if must(err); len(got) == 0 && requests.Load() != 1 {
			t.Errorf("the newest snapshot took %d requests", requests.Load())
		}
		got = append(got, from.height)
	}
	if !slices.Equal(got, append(want, 1)) {
		t.Errorf("the starts are %v", got)
	}
}
