package setup

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/johannesboyne/gofakes3"
	"github.com/johannesboyne/gofakes3/backend/s3mem"

	"example.com/kestrel/internal/node/config"
)

func TestAStoreThatAllowsDeletesIsRefusedUnlessTheDescriptionAcceptsIt(t *testing.T) {
	t.Setenv("AWS_ACCESS_KEY_ID", "test")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "test")
	w := newWorld(t)
	backend := s3mem.New()
	w.must(backend.CreateBucket("orders"))
	store := gofakes3.New(backend).Server()
	var refusing atomic.Bool
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if refusing.Load() && r.Method != http.MethodGet && r.Header.Get("If-None-Match") == "" {
			w.WriteHeader(http.StatusForbidden)
			return
		}
		store.ServeHTTP(w, r)
	}))
	defer server.Close()
	bucket := "s3://orders/log?region=test&endpoint=" + server.URL
	var warnings int
	check := func(address, more string) error {
		d := w.describe(twoAcceptors + "\n[settings]\nhistory.archive = \"" + address + "\"\n" + more)
		return w.CheckArchives(t.Context(), d, func(error) { warnings++ })
	}
	for _, address := range []string{"file:///mnt/archive", bucket} {
		w.refuses(check(address, ""), "history.deletable_archive = true")
		w.must(check(address, "history.deletable_archive = true"))
	}
	refusing.Store(true)
	if w.must(check(bucket, "")); warnings != 0 {
		t.Errorf("%d warnings of stores that could be judged", warnings)
	}
	if w.must(check(strings.Replace(bucket, "orders", "missing", 1), "")); warnings != 1 {
		t.Errorf("%d warnings of a store that cannot be judged", warnings)
	}
}

func TestOnlyItsFileLetsARealNodeRelyOnADeletableArchive(t *testing.T) {
	for more, want := range map[string]bool{"": false, "\n[settings]\nhistory.deletable_archive = true": true} {
		w := newWorld(t)
		w.joinAll(w.describe(twoAcceptors + more))
		node, err := config.Load(w.path("n1", ConfigFile))
		if w.must(err); node.DeletableArchive != want {
			t.Errorf("with %q it is %v", more, node.DeletableArchive)
		}
	}
}
