package recovery

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"

	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/lab/bucket"
	"example.com/kestrel/ledger"
)

func TestAnObjectThatHasRottedInItsStoreIsNotAskedForOverAndOver(t *testing.T) {
	for _, setting := range bucket.Environment() {
		name, value, _ := strings.Cut(setting, "=")
		t.Setenv(name, value)
	}
	listener := httptest.NewUnstartedServer(nil).Listener
	defer listener.Close()
	go bucket.Serve(listener, 0) //nolint:errcheck // it ends with the listener
	store := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: listener.Addr().String()})
	const enough = 2 * 11 // one round of tries for all of it, and one for its copy of the outlines
	var asked atomic.Int64
	front := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method != http.MethodGet || !strings.Contains(r.URL.Path, "/bodies/000000/000/000/008-") {
			store.ServeHTTP(w, r)
			return
		}
		asked.Add(1)
		w.WriteHeader(http.StatusServiceUnavailable)
		fmt.Fprint(w, "<Error><Code>SlowDownRead</Code></Error>")
	}))
	defer front.Close()

	l, _ := sample()
	address := bucket.URL(front.Listener.Addr().String())
	a, err := archive.Open(address, l.ID)
	check(t, err)
	check(t, a.Mark(t.Context(), marker))
	for _, span := range []*ledger.Span{l.Span(1, 6), l.Span(7, 8), l.Span(9, 10)} {
		_, err := a.Put(t.Context(), marker, l.Lineage, archive.Spans{*span})
		check(t, err)
	}
	d, err := openArchived(t, l, address).Draft(t.Context(), true)
	if check(t, err); d.Base().Height != 10 || len(d.Lost) != 1 || d.Lost[0].Low != 7 || d.Lost[0].High != 8 || asked.Load() > enough {
		t.Errorf("after %d requests for the object, the base is block %d, and %v are lost", asked.Load(), d.Base().Height, d.Lost)
	}
}
