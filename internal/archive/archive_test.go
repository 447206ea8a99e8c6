package archive

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/johannesboyne/gofakes3"
	"github.com/johannesboyne/gofakes3/backend/s3mem"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/internal/store/blockstore"
	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/ledger"
)

var marker = ledger.Hash{7}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// serveS3 returns the address of an S3 server. intercept, if it is set, may answer a request in the server's place.
func serveS3(t *testing.T, intercept func(http.ResponseWriter, *http.Request) bool) string {
	backend := s3mem.New()
	check(t, backend.CreateBucket("orders"))
	s3 := gofakes3.New(backend).Server()
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if intercept == nil || !intercept(w, r) {
			s3.ServeHTTP(w, r)
		}
	}))
	t.Cleanup(server.Close)
	t.Setenv("AWS_ACCESS_KEY_ID", "test")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "test")
	return "s3://orders/some/prefix?region=test&endpoint=" + server.URL
}

// eachStore runs a test against a folder, and against an S3 server.
func eachStore(t *testing.T, test func(t *testing.T, address string)) {
	t.Run("file", func(t *testing.T) { test(t, "file://"+t.TempDir()+"/archive") })
	t.Run("s3", func(t *testing.T) { test(t, serveS3(t, nil)) })
}

// A sample is a log of 40 blocks, with new rounds at blocks 8, 15 and 20, and its archive.
type sample struct {
	*testing.T
	*Archive
	address string
	log     *ledgertest.Log
	names   []Name
}

func newSample(t *testing.T, address string) *sample {
	s := &sample{T: t, address: address, log: ledgertest.New(1, 3, 0)}
	for h := 2; h <= 40; h++ {
		if h == 8 || h == 15 || h == 20 {
			s.log.Open(s.log.ByYield(s.log.Seat(h%3), s.log.Group(0, 1, 2)))
		} else {
			s.log.Append(fmt.Sprintf("<order %d>", h), "and another")
		}
	}
	var err error
	s.Archive, err = Open(address, s.log.ID)
	check(t, err)
	hurry(s.Archive)
	check(t, s.Mark(t.Context(), marker))
	return s
}

// hurry keeps an archive's tries, and cuts the pauses between them short.
func hurry(a *Archive) {
	if b, ok := a.bucket.(*s3); ok {
		b.firstPause = time.Microsecond
	}
}

// fill archives the blocks up to a height in segments of five.
func (s *sample) fill(through ledger.Height) *sample {
	for h := ledger.Height(5); h <= through; h += 5 {
		s.names = append(s.names, s.store(s.log, h-4, h))
	}
	return s
}

func (s *sample) store(log *ledgertest.Log, low, high ledger.Height) Name {
	s.Helper()
	var spans Spans
	for h := low; h <= high; h++ {
		spans = append(spans, *log.Span(h, h))
	}
	name, err := s.Put(s.Context(), marker, log.Lineage, spans)
	check(s.T, err)
	return name
}

// reader knows nothing but genesis.
func (s *sample) reader() *Reader { return NewReader(s.Archive, ledger.NewLineage(s.log.Genesis)) }

func (s *sample) wantBlock(r *Reader, log *ledgertest.Log, h ledger.Height) {
	s.Helper()
	span, err := r.Read(s.Context(), h, 1)
	check(s.T, err)
	if check(s.T, log.Lineage.CheckSpan(span)); span.Blocks[0].Proposal != log.Block(h).Proposal || !span.Blocks[0].Whole() {
		s.Fatalf("block %d is not the log's, or not whole", h)
	}
}

func TestEveryBlockCanBeReadFromGenesisAlone(t *testing.T) {
	eachStore(t, func(t *testing.T, address string) {
		s := newSample(t, address).fill(40)
		for h := ledger.Height(1); h <= 40; h++ {
			s.wantBlock(s.reader(), s.log, h)
			if b := s.log.Block(h); b.Count > 0 {
				if got, err := s.reader().Locate(t.Context(), b.First+1, 1000); got != h {
					t.Errorf("position %d is in block %d, not %d: %v", b.First+1, h, got, err)
				}
			}
		}
		if _, err := s.reader().Read(t.Context(), 41, 1); !errors.Is(err, ErrNotArchived) {
			t.Errorf("beyond the end: %v", err)
		}
		if top, err := s.reader().Top(t.Context()); top != 40 {
			t.Errorf("the top is %d: %v", top, err)
		}
		var proposals []ledger.Proposal
		auditor := ledger.NewLineage(s.log.Genesis)
		check(t, ReadEvidence(t.Context(), address, s.log.ID, func(e *blockstore.Evidence) error {
			proposals = append(proposals, e.Proposals...)
			return auditor.Add(e.Charters...)
		}))
		if !slices.Equal(proposals, s.log.Commit(1, 40).Proposals) {
			t.Errorf("an auditor finds %d proposals", len(proposals))
		}
		if ReadEvidence(t.Context(), address, ledger.Hash{2}, nil) == nil {
			t.Error("an empty archive passes for one with no fork")
		}
	})
}

func TestOutlinesAndEvidenceAreReadWithoutBodies(t *testing.T) {
	s := newSample(t, "file://"+t.TempDir()).fill(10)
	p, err := s.reader().Find(t.Context(), 7, EvidenceOnly)
	check(t, err)
	check(t, s.bucket.remove(t.Context(), p.bodies.path(Bodies)))
	if span, err := s.reader().Outlines(t.Context(), 7, 1); err != nil || span.Blocks[0].Whole() {
		t.Errorf("the outlines need the bodies, or hold them: %v", err)
	}
	if _, err := s.reader().Read(t.Context(), 7, 1); !errors.Is(err, ErrDamaged) {
		t.Errorf("reading without the bodies: %v", err)
	}
	for kind, want := range map[Kind]disk.Ranges{Evidence: {{Low: 11, High: 12}}, Bodies: {{Low: 6, High: 12}}} {
		if got, err := s.reader().Gaps(t.Context(), kind, disk.Range{Low: 2, High: 12}); !slices.Equal(got, want) {
			t.Errorf("the gaps in the %s are %v: %v", kind, got, err)
		}
	}
}

func TestObjectsAreListedByHeight(t *testing.T) {
	eachStore(t, func(t *testing.T, address string) {
		s := newSample(t, address)
		heights := []ledger.Height{9, 999, 1000, 1001, 999_999, 1_000_000, 2_000_000_000}
		for h := range ledger.Height(2 * firstListed) {
			heights = append(heights, 3_000_000_000+h)
		}
		for _, h := range heights {
			_, err := s.put(t.Context(), Evidence, nameAt(h, 0), &marker)
			check(t, err)
		}
		check(t, s.bucket.put(t.Context(), "evidence/000000/000/000/500-notes.txt", []byte("stray"), false))
		for i, from := range heights {
			var got []ledger.Height
			check(t, s.each(t.Context(), Evidence, from, func(n Name) bool { got = append(got, n.High); return true }))
			if !slices.Equal(got, heights[i:]) {
				t.Errorf("from block %d: %v", from, got)
			}
		}
	})
}

func TestNothingIsWrittenWhereTheMarkerIsNot(t *testing.T) {
	eachStore(t, func(t *testing.T, address string) {
		log := ledgertest.New(1, 3, 0)
		a, err := Open(address, log.ID)
		check(t, err)
		refused := func(place string) {
			_, err := a.Put(t.Context(), marker, log.Lineage, Spans{*log.Span(1, 1)})
			if err == nil || a.PutSnapshot(t.Context(), marker, 0, log.State.Snapshot(1)) == nil {
				t.Errorf("%s was written to", place)
			}
			if found, err := a.bucket.list(t.Context(), string(Bodies), "", 1); len(found) > 0 || err != nil {
				t.Errorf("%s holds %v: %v", place, found, err)
			}
		}
		refused("an empty place")
		check(t, a.Mark(t.Context(), ledger.Hash{}))
		first, err := a.Marker(t.Context())
		check(t, errors.Join(err, a.Mark(t.Context(), marker), a.CheckMarker(t.Context(), first)))
		refused("another archive")
	})
}

func TestAStoreIsProtectedOnlyIfItRefusesBothOverwriteAndDelete(t *testing.T) {
	for _, c := range []struct{ overwrite, remove bool }{{true, true}, {true, false}, {false, true}, {false, false}} {
		s := newSample(t, serveS3(t, func(w http.ResponseWriter, r *http.Request) bool {
			refuse := (r.Method == http.MethodDelete || r.Method == http.MethodPost) && !c.remove || r.Method == http.MethodPut && r.Header.Get("If-None-Match") != "*" && !c.overwrite
			if refuse {
				w.WriteHeader(http.StatusForbidden)
			}
			return refuse
		})).fill(5)
		for range 2 {
			if err := s.Probe(t.Context()); errors.Is(err, ErrDeletable) != (c.overwrite || c.remove) || err != nil && !errors.Is(err, ErrDeletable) {
				t.Errorf("a store that allows %+v: %v", c, err)
			}
		}
	}
}

func TestEncryptionIsAskedForOnEveryPut(t *testing.T) {
	for setting, want := range map[string]string{"": " ", "&sse=s3": "AES256 ", "&sse=kms&kms_key=orders": "aws:kms orders"} {
		var asked sync.Map
		s := newSample(t, serveS3(t, func(_ http.ResponseWriter, r *http.Request) bool {
			if r.Method == http.MethodPut {
				asked.Store(r.URL.Path, r.Header.Get("X-Amz-Server-Side-Encryption")+" "+r.Header.Get("X-Amz-Server-Side-Encryption-Aws-Kms-Key-Id"))
			}
			return false
		})+setting).fill(5)
		s.wantBlock(s.reader(), s.log, 3)
		for path, got := range asked.Range {
			if got != want {
				t.Errorf("%q: %s was put with %q", setting, path, got)
			}
		}
	}
}

func TestSnapshotsAreCheckedAgainstTheirCheckpoints(t *testing.T) {
	s := newSample(t, "file://"+t.TempDir())
	good := s.log.Checkpoint()
	s.fill(40).store(s.log, 41, 41)
	for _, snapshot := range []ledger.Height{good.Height, 30} {
		check(t, s.PutSnapshot(t.Context(), marker, 0, s.log.State.Snapshot(snapshot)))
	}
	check(t, s.PutSnapshot(t.Context(), marker, 0, good))
	names, err := s.reader().Snapshots(t.Context())
	check(t, err)
	names = slices.DeleteFunc(names, func(n Name) bool {
		got, err := s.reader().Snapshot(t.Context(), n)
		return err != nil || got.Hash() != good.Hash()
	})
	if len(names) != 1 {
		t.Errorf("%d snapshots of three are sound, and one should be", len(names))
	}
}

func TestAStateLargerThanAnObjectIsArchivedInParts(t *testing.T) {
	s := newSample(t, "file://"+t.TempDir())
	large := &state.Snapshot{Height: s.log.Head().Height + 1}
	for i := range maxBytes[snapshots]/state.ChunkBytes + 1 {
		large.Chunks = append(large.Chunks, state.NewChunk(bytes.Repeat([]byte{byte(i)}, state.ChunkBytes)))
	}
	s.log.Add(state.Controls{Checkpoint: new(large.Hash())})
	s.fill(40).store(s.log, large.Height, large.Height)
	check(t, s.PutSnapshot(t.Context(), marker, 0, large))
	names, err := s.reader().Snapshots(t.Context())
	check(t, err)
	if got, err := s.reader().Snapshot(t.Context(), names[0]); err != nil || got.Hash() != large.Hash() || got.Lacks() > 0 {
		t.Fatalf("it is not read back: %v", err)
	}
	check(t, os.RemoveAll(s.file(string(chunks))))
	if _, err := s.reader().Snapshot(t.Context(), names[0]); !errors.Is(err, ErrDamaged) {
		t.Errorf("without its later parts it gives %v", err)
	}
}

func TestANewEraHidesWhatItGaveUp(t *testing.T) {
	s := newSample(t, "file://"+t.TempDir()).fill(40)
	era := s.log.Fork()
	for range 10 {
		s.log.Append("given up")
	}
	s.store(s.log, 39, 45)
	s.store(s.log, 46, 50)
	for i := range era.Nodes {
		era.Nodes[i].Seat.Incarnation++
	}
	charter := era.ByRecovery(nil, era.Seat(0), era.Group(0, 1, 2), era.Group(0, 1, 2))
	era.Open(charter)
	for range 5 {
		era.Append("kept")
	}
	s.store(era, 41, 46)
	check(t, s.PutRecovery(t.Context(), marker, charter.Recovery))

	r := s.reader()
	_, err := r.FindEras(t.Context())
	check(t, err)
	for h := ledger.Height(38); h <= 46; h++ {
		s.wantBlock(r, era, h)
	}
	if gaps, err := r.Gaps(t.Context(), Bodies, disk.Range{Low: 1, High: 50}); !slices.Equal(gaps, disk.Ranges{{Low: 47, High: 50}}) {
		t.Errorf("the gaps are %v: %v", gaps, err)
	}
}
