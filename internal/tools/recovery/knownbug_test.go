package recovery

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/johannesboyne/gofakes3"
	"github.com/johannesboyne/gofakes3/backend/s3mem"

	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/lab/knownbug"
	"example.com/kestrel/internal/store/packstore"
	"example.com/kestrel/ledger"
)

func TestKnownBugARecoveryNeedsRoomForASecondCopy(t *testing.T) {
	useFaultyDisks(t)
	l, snapshot := sample()
	dir := survivor{10, []ledger.Height{10}}.write(t, l, snapshot) // so it has one block more than the era keeps
	outcome, err := planFrom(t, l, dir).Apply(l.Genesis, l.Seat(0).Node, dir, t.TempDir())
	check(t, err)
	var holders []os.FileInfo
	for name, data := range contentsOf(t, filepath.Dir(outcome.SetAside)) {
		if strings.Contains(name, packstore.Dir) && strings.Contains(data, string(l.Block(2).Packs[0].Body)) {
			info, err := os.Stat(name)
			check(t, err)
			holders = append(holders, info)
		}
	}
	var broken error
	if len(holders) > 1 && !os.SameFile(holders[0], holders[1]) {
		broken = errors.New("the history is on the disk twice")
	}
	knownbug.Expect(t, broken, "on the disk twice")
}

func TestKnownBugWithheldBodiesStopARestoreThatDeclaresLosses(t *testing.T) {
	l, _ := sample()
	backend := s3mem.New()
	check(t, backend.CreateBucket("orders"))
	s3 := gofakes3.New(backend).Server()
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodGet && strings.Contains(r.URL.Path, "/bodies/000000/000/000/010-") {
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
	check(t, errors.Join(err, a.Mark(t.Context(), marker)))
	for _, span := range []*ledger.Span{l.Span(1, 8), l.Span(9, 10)} {
		_, err = a.Put(t.Context(), marker, l.Lineage, archive.Spans{*span})
		check(t, err)
	}
	_, err = openArchived(t, l, address).Draft(t.Context(), true)
	knownbug.Expect(t, err, archive.ErrWithheld.Error())
}
