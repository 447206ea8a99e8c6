package archive

import (
	"errors"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"github.com/johannesboyne/gofakes3"
	"github.com/johannesboyne/gofakes3/backend/s3mem"

	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/internal/storage/store"
	"example.com/kestrel/ledger"
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// eachKind runs a test against a folder, and against an S3 server.
func eachKind(t *testing.T, test func(t *testing.T, address string)) {
	t.Run("file", func(t *testing.T) { test(t, "file://"+t.TempDir()+"/archive") })
	t.Run("s3", func(t *testing.T) {
		backend := s3mem.New()
		check(t, backend.CreateBucket("orders"))
		server := httptest.NewServer(gofakes3.New(backend).Server())
		defer server.Close()
		t.Setenv("AWS_ACCESS_KEY_ID", "test")
		t.Setenv("AWS_SECRET_ACCESS_KEY", "test")
		test(t, "s3://orders/some/prefix?region=test&endpoint="+server.URL)
	})
}

// archiveObject has only what names it.
func archiveObject(low, high ledger.Height) Spans {
	at := func(h ledger.Height) *ledger.Block {
		return &ledger.Block{Proposal: ledger.Proposal{Header: ledger.Header{Height: h}}}
	}
	return Spans{{Blocks: []*ledger.Block{at(low), at(high)}}}
}

func TestArchiveObjectsAreFoundByHeight(t *testing.T) {
	eachKind(t, func(t *testing.T, address string) {
		a, err := Open(address, ledger.Hash{1})
		check(t, err)
		var all []store.Range
		low := ledger.Height(1)
		for _, high := range []ledger.Height{9, 999, 1000, 1001, 999_999, 1_000_000, 2_000_000_000} {
			all, low = append(all, store.Range{Low: low, High: high}), high+1
		}
		for _, v := range all {
			check(t, a.Put(t.Context(), archiveObject(v.Low, v.High), &store.Evidence{}))
		}
		check(t, a.bucket.put(t.Context(), a.dir(entriesDir)+"/000000/000/000/500-notes.txt", []byte("stray")))
		for i, v := range all {
			for _, h := range []ledger.Height{v.Low, v.High} {
				if got, err := a.From(t.Context(), h); err != nil || !slices.Equal(got, all[i:]) {
					t.Errorf("from block %d: %v, %v", h, got, err)
				}
			}
		}
		other, _ := Open(address, ledger.Hash{2})
		if got, err := other.From(t.Context(), 1); err != nil || len(got) > 0 {
			t.Errorf("another log finds %v, %v", got, err)
		}
	})
}

func TestWhatIsPutComesBack(t *testing.T) {
	const archiveObjects, damaged = maxListed + 3, 7
	eachKind(t, func(t *testing.T, address string) {
		log := ledgertest.New(1, 3, 0)
		a, err := Open(address, log.ID)
		check(t, err)
		if err := ReadEvidence(t.Context(), address, log.ID, nil); err == nil {
			t.Error("an empty archive passes for one with no fork")
		}
		for h := ledger.Height(1); h <= archiveObjects; h++ {
			log.Append("order")
			check(t, a.Put(t.Context(), Spans{*log.Span(h, h)}, &store.Evidence{Proposals: log.Commit(h, h).Proposals}))
		}
		spans, err := a.Entries(t.Context(), store.Range{Low: 3, High: 3})
		check(t, err)
		check(t, log.Lineage.CheckSpan(&spans[0]))

		bad := store.Range{Low: damaged, High: damaged}
		check(t, a.bucket.put(t.Context(), a.name(evidenceDir, bad), []byte("rot")))
		if _, err := a.Evidence(t.Context(), bad); !errors.Is(err, ledger.ErrMalformed) {
			t.Errorf("reading a damaged object: %v", err)
		}
		var got []ledger.Proposal
		check(t, ReadEvidence(t.Context(), address, log.ID, func(e *store.Evidence) error {
			got = append(got, e.Proposals...)
			return nil
		}))
		if !slices.Equal(got, slices.Delete(log.Commit(1, archiveObjects).Proposals, damaged-1, damaged)) {
			t.Errorf("read %d proposals of %d archive objects, one damaged", len(got), archiveObjects)
		}
	})
}

func TestBadAddressesAreRefused(t *testing.T) {
	for _, address := range []string{"", "/path", "file://relative/path", "s3://", "s3://b?endpoint=host:9000", "ftp://x", "s3://me:hunter2@b"} {
		if _, err := Open(address, ledger.Hash{}); err == nil || strings.Contains(err.Error(), "hunter2") {
			t.Errorf("%q: %v", address, err)
		}
	}
}
