package archive

import (
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"example.com/kestrel/internal/store/blockstore"
)

// S3 refuses a plain GET of an object that was put with its writer's own key (400), or in cold storage (403). Any node may put one.
func TestAnObjectThatCannotBeFetchedHidesNoOther(t *testing.T) {
	for _, status := range []int{http.StatusBadRequest, http.StatusForbidden, http.StatusInternalServerError} {
		t.Run(fmt.Sprint(status), func(t *testing.T) {
			var locked sync.Map // by the end of the path
			s := newSample(t, serveS3(t, func(w http.ResponseWriter, r *http.Request) bool {
				_, path, _ := strings.Cut(r.URL.Path, "/"+string(Evidence))
				_, refuse := locked.Load(string(Evidence) + path)
				if refuse {
					w.WriteHeader(status)
				}
				return refuse
			})).fill(10)
			plant := func(n Name) {
				n.Bytes = 1 // so that it is listed before the true segment
				check(t, s.bucket.put(t.Context(), n.path(Evidence), []byte{0}, false))
				locked.Store(n.path(Evidence), true)
			}
			plant(Name{Range: s.names[0].Range})
			s.wantBlock(s.reader(), s.log, 3)

			// The object may be the true one, so its block is not known to be lost.
			plant(nameAt(12, 0))
			if _, err := s.reader().Read(t.Context(), 12, 1); err == nil || Lacks(err) {
				t.Errorf("reading a block that only such an object claims: %v", err)
			}
			if status == http.StatusInternalServerError {
				return // no writer can cause that, and it passes
			}
			if top, err := s.reader().Top(t.Context()); top != 10 {
				t.Errorf("the top is %d: %v", top, err)
			}
			if h, err := s.reader().Locate(t.Context(), s.log.Block(2).First, 1000); h != 2 {
				t.Errorf("block 2's entry is located in block %d: %v", h, err)
			}
			audited := 0
			err := ReadEvidence(t.Context(), s.address, s.log.ID, func(e *blockstore.Evidence) error {
				audited += len(e.Proposals)
				return nil
			})
			if audited != 10 || !errors.Is(err, ErrWithheld) {
				t.Errorf("an audit gets %d blocks of 10, and is told: %v", audited, err)
			}
		})
	}
}

// A lifecycle rule for the whole prefix moves every object of the oldest segments to cold storage.
func TestAPositionInColdStorageIsNotCalledMissing(t *testing.T) {
	for _, cold := range []int{0, 1} {
		var heights atomic.Value // as they stand in the names of the segment's objects
		heights.Store("none")
		s := newSample(t, serveS3(t, func(w http.ResponseWriter, r *http.Request) bool {
			refuse := strings.Contains(r.URL.Path, heights.Load().(string))
			if refuse {
				answerWith(http.StatusForbidden, "InvalidObjectState")(w)
			}
			return refuse
		})).fill(20)
		n := s.names[cold]
		heights.Store(fmt.Sprintf("/%03d-%d-", n.High, n.Low))
		if _, err := s.reader().Locate(t.Context(), s.log.Block(n.Low+2).First, 20); !errors.Is(err, ErrWithheld) || Lacks(err) {
			t.Errorf("with %v in cold storage: %v", n.Range, err)
		}
	}
}
