package node

import (
	"log/slog"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"example.com/kestrel/internal/consensus/chain"
	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/internal/node/config"
	"example.com/kestrel/internal/store/disk/vfs"
)

func TestTheProbesFailWhileASyncHangs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, fs := ledgertest.New(1, 3, 0), vfs.NewMem()
		n := &node{machine: Machine{FS: fs}, config: &config.Node{DataDir: "/data"}, lineage: l.Lineage, log: slog.New(slog.DiscardHandler)}
		if _, err := n.openStores(); err != nil {
			t.Fatal(err)
		}
		defer n.store.Close()
		defer n.packs.Close()
		want := func(path string, code int) {
			t.Helper()
			answer := httptest.NewRecorder()
			n.healthChecks().ServeHTTP(answer, httptest.NewRequestWithContext(t.Context(), http.MethodGet, path, nil))
			if answer.Code != code {
				t.Fatalf("%s answers %d %q, want %d", path, answer.Code, answer.Body, code)
			}
		}
		back := time.Now().Add(30 * time.Second)
		fs.Intercept(func(string) error {
			time.Sleep(time.Until(back))
			return nil
		})
		n.store.Write([]chain.Write{{Block: l.Block(1).Block}}, func() {})

		time.Sleep(15 * time.Second)
		want("/healthz", http.StatusOK)
		time.Sleep(10 * time.Second)
		want("/healthz", http.StatusServiceUnavailable)
		want("/readyz", http.StatusServiceUnavailable)
		time.Sleep(10 * time.Second)
		want("/healthz", http.StatusOK)

		n.beginTurn() // which never ends
		time.Sleep(15 * time.Second)
		want("/healthz", http.StatusOK)
		time.Sleep(10 * time.Second)
		want("/healthz", http.StatusServiceUnavailable)
	})
}
