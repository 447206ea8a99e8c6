package archive

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"example.com/kestrel/ledger"
)

// allocated returns about how many bytes f allocates.
func allocated(f func()) uint64 {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	f()
	runtime.ReadMemStats(&after)
	return after.TotalAlloc - before.TotalAlloc
}

func (s *sample) file(name string) string { return filepath.Join(s.bucket.(*folder).dir, name) }

func TestOnlyPlainFilesOfTheRightSizeAreRead(t *testing.T) {
	traps := map[string]func(path string) error{
		"a link to a device": func(path string) error { return os.Symlink("/dev/zero", path) },
		"a link to the file": func(path string) error { return os.Symlink(filepath.Base(path)+".true", path) },
		"a pipe":             func(path string) error { return syscall.Mkfifo(path, 0o600) },
		"a folder":           func(path string) error { return os.Mkdir(path, 0o700) },
		"other bytes": func(path string) error {
			data, err := os.ReadFile(path + ".true")
			data[50] ^= 0x80 // in an object, one of the random bytes
			return errors.Join(err, os.WriteFile(path, data, 0o600))
		},
		"a huge file": func(path string) error { return errors.Join(os.WriteFile(path, nil, 0o600), os.Truncate(path, 1<<30)) },
	}
	s := newSample(t, "file://"+t.TempDir()).fill(5)
	p, err := s.reader().Find(t.Context(), 3, EvidenceOnly)
	check(t, err)
	for name, set := range traps {
		for _, object := range []string{p.Name.path(Evidence), p.outlines.path(Outlines), p.bodies.path(Bodies), markerName} {
			path := s.file(object)
			check(t, os.Rename(path, path+".true"))
			check(t, set(path))
			bytes := allocated(func() {
				r := s.reader()
				r.NeedsEvidence = true // or it takes the other copy of the outlines
				_, err = r.Get(t.Context(), p.Name, WithBodies)
				err = errors.Join(err, s.CheckMarker(t.Context(), marker))
			})
			if !errors.Is(err, ErrDamaged) || bytes > 16<<20 {
				t.Errorf("%s as %.10s: %d bytes allocated, and %v", name, object, bytes, err)
			}
			check(t, errors.Join(os.Remove(path), os.Rename(path+".true", path)))
		}
	}
}

func TestAListingFollowsNoLinkAndWaitsForNoPipe(t *testing.T) {
	s := newSample(t, "file://"+t.TempDir()).fill(5)
	check(t, errors.Join(
		os.Symlink("..", s.file("evidence/000000/001")), os.Symlink("/", s.file("evidence/000001")), syscall.Mkfifo(s.file("evidence/000002"), 0o600),
		os.MkdirAll(s.file("evidence/000003"+strings.Repeat("/deep", 20)), 0o700), syscall.Mkfifo(s.file("snapshots"), 0o600),
	))
	if top, err := s.reader().Top(t.Context()); top != 5 {
		t.Errorf("the top is %d: %v", top, err)
	}
	if _, err := s.reader().Snapshots(t.Context()); err == nil {
		t.Error("a pipe passes for an empty folder")
	}
}

// Whoever can write to the archive can name an object truly, and put anything in it.
func TestFalseObjectsHideNothingAndAreNeverReturned(t *testing.T) {
	s := newSample(t, "file://"+t.TempDir())
	lies := map[string]func(p *Segment, bodies *bodyList){
		"an unsigned block":      func(p *Segment, _ *bodyList) { p.Evidence.Proposals[1].Signature[0]++ },
		"no certificate":         func(p *Segment, _ *bodyList) { p.Evidence.Certificates = nil },
		"too few votes":          func(p *Segment, _ *bodyList) { p.Evidence.Certificates[1].Votes = p.Evidence.Certificates[1].Votes[:1] },
		"no charter":             func(p *Segment, _ *bodyList) { p.Evidence.Charters = nil },
		"a false first round":    func(p *Segment, _ *bodyList) { p.began++ },
		"a block short":          func(p *Segment, _ *bodyList) { p.Name.High++ },
		"a false era":            func(p *Segment, _ *bodyList) { p.Name.Era++ },
		"outlines short":         func(p *Segment, _ *bodyList) { p.Spans = p.Spans[1:] },
		"a span not certified":   func(p *Segment, _ *bodyList) { p.Spans[0].Certificate.Votes = nil },
		"false control records":  func(p *Segment, _ *bodyList) { p.Spans[0].Blocks[0].Records = []byte("x") },
		"a false size":           func(p *Segment, _ *bodyList) { p.sizes[0]-- },
		"a size short":           func(p *Segment, _ *bodyList) { p.sizes = p.sizes[1:] },
		"a body short":           func(_ *Segment, bodies *bodyList) { *bodies = (*bodies)[1:] },
		"an empty body":          func(_ *Segment, bodies *bodyList) { (*bodies)[0] = nil },
		"bodies swapped":         func(_ *Segment, bodies *bodyList) { slices.Reverse(*bodies) },
		"bodies padded, endless": func(_ *Segment, bodies *bodyList) { *bodies = append(*bodies, make(bodyList, 1<<16)...) },
	}
	s.store(s.log, 1, 5)
	for name, lie := range lies {
		p, bodies := new(Segment), bodyList{}
		for h := ledger.Height(6); h <= 9; h++ {
			span := s.log.Span(h, h)
			for _, l := range span.Blocks[0].Packs {
				bodies = append(bodies, l.Body)
				p.sizes = append(p.sizes, uint64(len(l.Body)))
			}
			p.Spans = append(p.Spans, ledger.Span{Blocks: []*ledger.Block{span.Blocks[0].Outline()}, Certificate: span.Certificate})
		}
		check(t, p.describe(s.log.Lineage))
		lie(p, &bodies)
		var errs [3]error
		p.bodies, errs[0] = s.put(t.Context(), Bodies, p.Name, bodiesOf{p, bodies})
		p.outlines, errs[1] = s.put(t.Context(), Outlines, p.Name, outlinesOf{p})
		p.Name, errs[2] = s.put(t.Context(), Evidence, p.Name, p)
		check(t, errors.Join(errs[:]...))
		if _, err := NewReader(s.Archive, s.log.Lineage.Branch()).Get(t.Context(), p.Name, WithBodies); !errors.Is(err, ErrDamaged) {
			t.Errorf("%s: %v", name, err)
		}
	}
	s.store(s.log, 6, 12)
	s.store(s.log, 13, 14)
	for h := ledger.Height(1); h <= 14; h++ {
		s.wantBlock(s.reader(), s.log, h)
	}
}

func TestAServerThatNeverEndsCostsLittleAndEndsWithTheContext(t *testing.T) {
	endless := func(status int, opening string) func(http.ResponseWriter, *http.Request) {
		return func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
			w.WriteHeader(status)
			for _, err := fmt.Fprint(w, opening); err == nil; _, err = w.Write(filler) {
			}
		}
	}
	for name, answer := range map[string]func(http.ResponseWriter, *http.Request){
		"an endless answer": endless(http.StatusOK, "<ListBucketResult><Name>"),
		"an endless error":  endless(http.StatusInternalServerError, "<Error><Code>"),
		"no answer":         func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() },
	} {
		a, err := Open(serveS3(t, func(w http.ResponseWriter, r *http.Request) bool { answer(w, r); return true }), ledger.Hash{})
		check(t, err)
		hurry(a)
		ctx, cancel := context.WithCancel(t.Context())
		if name == "no answer" {
			time.AfterFunc(50*time.Millisecond, cancel)
		}
		var markerErr, listErr error
		bytes := allocated(func() {
			_, markerErr = a.Marker(ctx)
			listErr = a.each(ctx, Evidence, 0, nil)
		})
		if cancel(); markerErr == nil || listErr == nil || bytes > 64<<20 {
			t.Errorf("%s: %d bytes allocated, and %v, %v", name, bytes, markerErr, listErr)
		}
	}
}

var filler = []byte(strings.Repeat("x", 1<<16))

func TestACallEndsWithItsContextWhenTheFileSystemHangs(t *testing.T) {
	s := newSample(t, "file://"+t.TempDir())
	ctx, cancel := context.WithCancel(t.Context())
	hung := make(chan struct{})
	defer close(hung)
	s.bucket.(*folder).sync = func(*os.File) error { cancel(); <-hung; return nil }
	if _, err := s.Marker(ctx); !errors.Is(err, context.Canceled) {
		t.Errorf("got %v", err)
	}
}

// An object must be synced before it has its name, and every folder above it afterwards. So must one that is checked.
func TestEverySyncIsMadeInOrderAndItsFailureCounts(t *testing.T) {
	s := newSample(t, "file://"+t.TempDir())
	const name = "bodies/a/b/c/object"
	f, failAt := s.bucket.(*folder), ""
	var synced []string
	f.sync = func(file *os.File) error {
		what := "the file"
		if info, _ := file.Stat(); info.IsDir() {
			what, _ = filepath.Rel(f.dir, file.Name())
		} else if info.Size() == 0 {
			what = "the file, still empty"
		}
		if _, err := os.Stat(s.file(name)); err != nil {
			what += ", unnamed"
		}
		if synced = append(synced, what); what == failAt {
			return syscall.EIO
		}
		return nil
	}
	folders := []string{"bodies/a/b/c", "bodies/a/b", "bodies/a", "bodies", "."}
	for _, call := range []struct {
		want []string
		do   func() error
	}{
		{append([]string{"the file, unnamed"}, folders...), func() error {
			_ = os.Remove(s.file(name))
			return f.put(t.Context(), name, []byte("x"), false)
		}},
		{append([]string{"the file"}, folders...), func() error { _, err := f.get(t.Context(), name, 1); return err }},
	} {
		for _, failAt = range call.want {
			if call.do() == nil {
				t.Errorf("the sync of %q failed, and the call did not", failAt)
			}
		}
		synced, failAt = nil, ""
		if check(t, call.do()); !slices.Equal(synced, call.want) {
			t.Errorf("it synced %q, not %q", synced, call.want)
		}
	}
	// A pipe cannot be synced, which shows that the real call is made.
	r, w, err := os.Pipe()
	check(t, err)
	defer r.Close()
	defer w.Close()
	if newFolder("").sync(w) == nil {
		t.Error("a new folder does not really sync")
	}
}
