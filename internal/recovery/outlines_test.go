package recovery

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/johannesboyne/gofakes3"
	"github.com/johannesboyne/gofakes3/backend/s3mem"

	"example.com/kestrel/internal/archive"
	"example.com/kestrel/ledger"
)

// Any node can leave such an object, and so can an upload that did not finish.
func TestWithheldOutlinesBeyondTheEndCanBeDeclaredLost(t *testing.T) {
	l, _ := sample()
	backend := s3mem.New()
	check(t, backend.CreateBucket("orders"))
	s3 := gofakes3.New(backend).Server()
	var stray atomic.Bool
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		upload := r.Method == http.MethodPut && strings.Contains(r.URL.Path, "/evidence/") && stray.Load()
		eitherCopy := strings.Contains(r.URL.Path, "/000000/000/000/010-") && !strings.Contains(r.URL.Path, "/evidence/")
		if upload || r.Method == http.MethodGet && eitherCopy {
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
	_, err = a.Put(t.Context(), marker, l.Lineage, archive.Spans{*l.Span(1, 8)})
	check(t, err)
	stray.Store(true)
	if _, err := a.Put(t.Context(), marker, l.Lineage, archive.Spans{*l.Span(9, 10)}); err == nil {
		t.Fatal("the upload finished")
	}

	if _, err := openArchived(t, l, address).Draft(t.Context(), false); !errors.Is(err, archive.ErrWithheld) {
		t.Errorf("with nothing declared lost: %v", err)
	}
	draft, err := openArchived(t, l, address).Draft(t.Context(), true)
	if check(t, err); draft.Base().Height != 8 || draft.Damage.Doubt == nil {
		t.Errorf("the base is block %d, and the damage is %+v", draft.Base().Height, draft.Damage)
	}

	stray.Store(false) // with evidence, the blocks are known to be the log's
	_, err = a.Put(t.Context(), marker, l.Lineage, archive.Spans{*l.Span(9, 10)})
	check(t, err)
	if _, err := openArchived(t, l, address).Draft(t.Context(), false); !errors.Is(err, archive.ErrWithheld) {
		t.Errorf("with evidence of the withheld blocks: %v", err)
	}
	survivors := openArchived(t, l, address)
	draft, err = survivors.Draft(t.Context(), true)
	if check(t, err); draft.Base().Height != 8 || survivors.Top.Height != 10 { // so they are known to be lost, and must be given up
		t.Errorf("the base is block %d, and the log is said to have ended at %d", draft.Base().Height, survivors.Top.Height)
	}
}

func TestWithheldBodiesStopARestoreOnlyUntilTheyAreDeclaredLost(t *testing.T) {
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
	if _, err = openArchived(t, l, address).Draft(t.Context(), false); !errors.Is(err, archive.ErrWithheld) {
		t.Errorf("with nothing declared lost: %v", err)
	}
	draft, err := openArchived(t, l, address).Draft(t.Context(), true)
	if check(t, err); draft.Base().Height != 10 || len(draft.Lost) != 1 || draft.Lost[0].Low != 9 || draft.Lost[0].High != 10 {
		t.Errorf("the base is block %d, and %v are declared lost", draft.Base().Height, draft.Lost)
	}
}

func TestOutlinesThatCannotBeReadStillShowHowFarTheLogWent(t *testing.T) {
	l, _ := sample()
	broken := l.Span(5, 10)
	broken.Blocks[0] = new(*broken.Blocks[0])
	broken.Blocks[0].Time++
	_, address := newArchive(t, l, l.Span(1, 4), broken)
	check(t, os.Remove(object(t, address, archive.Evidence, 10)))
	survivors := openArchived(t, l, address)
	draft, err := survivors.Draft(t.Context(), false)
	if check(t, err); draft.Base().Height != 4 || survivors.Top != l.Head().Header {
		t.Errorf("the base is block %d, and the log is said to have ended at block %d", draft.Base().Height, survivors.Top.Height)
	}
}
