package main

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/johannesboyne/gofakes3"
	"github.com/johannesboyne/gofakes3/backend/s3mem"

	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/internal/tools/cli"
	"example.com/kestrel/ledger"
)

func TestARefusalThatPassesDoesNotCutAReadOfTheArchiveShort(t *testing.T) {
	l, marker := ledgertest.New(1, 3, 0), ledger.Hash{9}
	genesis := saveJSON(t, t.TempDir()+"/genesis.json", l.Genesis)
	l.Append("a")
	l.Append("b")
	backend := s3mem.New()
	check(t, backend.CreateBucket("orders"))
	s3 := gofakes3.New(backend).Server()
	var refusals atomic.Int64 // that are left, for the last segment
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.Contains(r.URL.Path, "/003-") && refusals.Add(-1) >= 0 {
			w.WriteHeader(http.StatusForbidden)
		} else {
			s3.ServeHTTP(w, r)
		}
	}))
	t.Cleanup(server.Close)
	t.Setenv("AWS_ACCESS_KEY_ID", "test")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "test")
	address := "s3://orders/log?region=test&endpoint=" + server.URL
	a, err := archive.Open(address, l.ID)
	check(t, err)
	check(t, a.Mark(t.Context(), marker))
	for _, span := range []*ledger.Span{l.Span(1, 2), l.Span(3, 3)} {
		_, err := a.Put(t.Context(), marker, l.Lineage, archive.Spans{*span})
		check(t, err)
	}
	for _, n := range []int64{0, 2, 4} {
		refusals.Store(n)
		read := kestrel(t, "", "archive", "read", "--genesis", genesis, address, "--raw")
		if n == 0 || read.code == cli.ExitDone {
			read.exits(cli.ExitDone).prints("a\nb\n")
		}
	}
}
